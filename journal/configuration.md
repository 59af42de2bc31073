# Configuration keys

Only the options of `run` and `agent` had keys, flags were refused in the file, and a misspelt variable was ignored.

- **One flat key per option name** was rejected: `listen` would move both the agent and the file server, and `timeout`
  three commands. **A table per command** collides with the key `store`. So other commands prefix their own options.
- **Refusing every unknown `TIDEOVER_` variable** was rejected: Kubernetes sets `TIDEOVER_SERVICE_HOST` for a service
  of that name, which would stop every replacement. Only near misses are refused.
- `cache-memory = 64` meant 64 bytes, and silently sent the whole cache to disk. It now needs a unit.
- Generated variants of the three input files (30 of `tideover.toml`, 50 of a trace, 10 of a token) found no misread.
  Choices now ignore case, a trace may write `64.0` or `"64"`, and its syntax errors name a line instead of a byte.
