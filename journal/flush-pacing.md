# Pacing a flush to a store of unknown bandwidth

## Problem

On separate machines with MinIO and no `--flush-bandwidth`, heartbeats, `status.json` and listings timed out after 5 s
during a flush, and uploads were handed to other holders and restarted. Sixteen nodes upload at once, each with up to
sixteen parts of 8 MiB in flight. The only pacing was a sleep of 10% of the writing time, which shortens no queue.

## Design

An upload admits bytes in rounds and times a one-byte write between them (`store/upload_window.py`). The next round doubles
below 0.25 s, and halves from 1 s on. It is never below one part, so an upload slows down but does not stop.

- The probe is a write, because a store with a saturated disk still answers reads from its cache.
- The thresholds are fixed. A baseline that each node measures would include the queue that the earlier nodes have built.
- Each bundle starts at one part. A rate kept from the last flush would let all nodes start at full speed together.
  A bundle of 1 GB pays about a second for that.

## Measurements

Measured with MinIO behind a proxy that queues all requests in order at 60 MB/s. Eight uploads of 96 MiB, which need
13.4 s, ran beside a small write every 0.2 s. Everything shared two busy cores. Three alternating runs each.

| Pacing | Flush | Slowest small write | Runs with a timeout |
|---|---|---|---|
| None (six runs) | 14.4 to 15.9 s | 4.9 to 5.1 s | 5 of 6 |
| Rounds of at least 0.1 s | 13.5 to 13.9 s | 2.3 to 4.5 s | 0 of 3 |
| Rounds of at least 0.25 s (chosen) | 13.8 to 16.0 s | 1.3 to 2.6 s | 0 of 3 |

With the shorter rounds a probe probably overtook the parts that it should have measured. Without the proxy, one upload of
1 GiB took 10.3 to 11.4 s unpaced and 9.5 to 11.9 s paced, limited by the two cores.

## Limits

Sixteen nodes with one part each still queue 128 MiB, which is over 5 s below 27 MB/s. Output files and downloads are not
paced this way. Give such a store `--flush-bandwidth`.
