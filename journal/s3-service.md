# A real S3 service

The client had been run against our own server, scripted replies and, once by hand, SeaweedFS.

## Which server

| Server, from conda-forge | Contract tests passed | Notes |
|---|---|---|
| SeaweedFS 4.18 | 41 of 47 just after its start, then 44 | Eight ports, sockets at fixed paths in `/tmp`, 1 s waits for a contended key |
| MinIO 2025-01-20 | 46 of 47, and all after the first fix below | One port, which it can pick |

MinIO runs in the tests as a separate program, and nothing of it is distributed.

## Findings

- **A request after a 412 failed or hung for the 5 s timeout.** The first guess was lock contention, as in SeaweedFS.
  But with retries off, 16 of 25 rounds of 80 contended creates saw a closed connection when threads shared a client,
  and none of 25 with a client per thread. So creates use no pooled connection. That costs a handshake per record.
- **A missing bucket or a wrong region made an agent wait forever,** while a 403 ended a running node. Both are now a
  `RejectedRequestError`: fatal for a node that starts, and retried by a running job, since a mistaken policy change
  would otherwise end every node and lose the checkpoints in their memory. S3's error list gives 400, not 403, for a
  signature of another region, and 301 for a wrong endpoint. Only scripted replies test those.
- **A stalled part had 10 minutes,** five notices. obstore's timeout covers the upload, so it cannot tell a stall from
  a slow link, and a fixed 30 s would never finish below 4.5 MB/s (projected: 16 parts of 8 MiB in flight). The
  timeout starts at 30 s and doubles. The file server throttles on purpose and keeps 10 minutes.
- **A service that ignores `If-None-Match` passes everything until two leaders append.** Every node creates a hidden
  probe key twice. Creating `job.json` again was rejected: such a service would overwrite it. The fence deleted all
  hidden keys, which could have failed a correct service, so it now deletes only guarded ones. The probe cannot
  find a service that checks the condition without atomicity.

MinIO answers an existing key with 412. The 409 is tested with scripted replies.
