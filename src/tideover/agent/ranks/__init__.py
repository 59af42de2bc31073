"""The agent's side of the rank processes: start, links, captures and live takeover."""
