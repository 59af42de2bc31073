"""What precedes an agent's first rank: checks of the program and the machine, and registration."""
