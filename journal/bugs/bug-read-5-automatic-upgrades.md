# READ-5: the recipe for Google Cloud left automatic upgrades on

- **Found by:** An independent tester (a language model), by reading.
- **Cause:** After an upgrade, Ubuntu restarts the agent's unit, whose end powers the machine off. The nodes' libraries would differ too.
- **Fix:** The unit masks apt's timers before it starts the agent.
- **Test:** `tests/agent/test_resource_limits.py`. It was not run on Google Cloud.
