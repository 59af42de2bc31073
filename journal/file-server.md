# The file server and the S3 client

## Problem

The store must be a directory, a bucket, or a server with a total bandwidth limit. Commit records
must stay fast while pieces use all of that bandwidth, and a deposed coordinator must not overwrite
published output.

All figures are measured, once or twice each, on a 32-vCPU virtual machine with a load average of 10 to 20
from other work. Differences of less than about 15 points at 1 GB/s are noise.

## One client

The server speaks the S3 subset that obstore sends, so the S3 client is exercised by every test of
the server. A job is a bucket, which makes a lost job directory `NoSuchBucket` and not an empty job.

What obstore 0.12.1 does, and what follows:

| Behaviour | Consequence |
|---|---|
| Every 404 is `FileNotFoundError`, a missing bucket included, and HEAD has no error body | `get_size` is a one-byte GET, and only `NoSuchKey` means absent |
| 409 and 412 are both `AlreadyExistsError` | `create` reads the key, and retries if it is still absent |
| It iterates an upload's source inside its runtime. A request from there panics with "Cannot start a runtime from within a runtime" | The source runs in another thread. A contract test found this. Copying stored chunks to an output file would have hit it above 8 MiB only. |
| It reads `AWS_*` variables even when given a configuration | The file server's client overrides them |

## Guarded writes

The first design read the ETag before the guard and wrote with `If-Match`. It was not built, for
three reasons. obstore documents that a conditional write is never multipart and holds the whole
object in memory. S3's ETag depends on the content, so a successor that writes the same bytes, or
finds nothing to write, does not stop the stale writer. And the successor's own write can lose to
the stale one and needs a retry from a source that can be read only once.

Instead the client does what the directory does: upload to a staged name, evaluate the guard, copy.
The fence deletes staged objects. On the file server the copy is a rename, so the fence is exact,
also between a directory client and a URL client. On S3 a copy that has already started survives it.
Adding `If-Match` to the copy would narrow that, but obstore has no such option.

SeaweedFS answers a copy from a missing source with 400, not 404, so the client then reads the source.

## Throttle

Each transfer reserves 4 ms of a shared schedule at a time, which is round-robin. An append behind
64 uploads would wait 256 ms (projected), so small requests are charged to the schedule without
waiting for it, up to half of the bandwidth. With 64 clients at 100 MB/s the median append took 4.7 ms.

`TokenBucket` lets the schedule lag the clock by 10 ms, so oversleeping costs nothing. Over 1.5 s
it delivered 100.2% to 100.6% of 1 MB/s, 100 MB/s and 3 GB/s, with 256 KiB and 4 MiB calls from one
thread and 256 KiB calls from eight. The excess is the initial burst.

Multipart parts are written at their final offsets in one file, since concatenating them would write
every byte twice.

## Uploads at 1 GB/s: target missed

The target was 95% of the limit. It is met at 100 MB/s, and two runs at 500 MB/s gave 98% and 94%.
At 1 GB/s, with 16 clients and tmpfs:

| Variant | Upload | Append, median |
|---|---|---|
| `content.read`, 512 KiB read buffer | 73%, 63% | 309, 316 ms |
| The same with high glibc mmap and trim thresholds | 71% | 334 ms |
| `readchunk` (no copy on the loop) and 1 MiB disk blocks: **chosen** | 76%, 90% | 304, 196 ms |
| Chosen, but hashing and writing each chunk without joining them | 55% | 385 ms |
| Chosen, with a 4 MiB read buffer | 56% | 337 ms |
| Chosen, with a 128 KiB read buffer | 69% | 268 ms |
| Chosen, with high thresholds and `MALLOC_TOP_PAD_=268435456` | 90% | 195 ms |

The event loop's thread is the limit: it used about 1.1 CPU seconds per GB, over half in the kernel.
aiohttp allocates a `bytes` object for every read. Page faults on those are a guess at the cause, but
the last row is within the noise.
SHA-256 (1.1 GB/s per core) and disk writes already run in other threads.
A single client reached only 25% to 44%; the cause was not isolated.

Not tried: receiving bodies with `recv_into` in threads, which aiohttp does not allow, and several
server processes with a shared schedule.

## Throughput of the chosen variant

Measured on an AMD EPYC virtual machine.

Clients on loopback upload three seconds' worth of data with `put_stream` and then download it, on 32 shared cores. During
the upload, another process appends a 2 kB record every 20 ms.

| `--bandwidth` | Clients | Storage | Upload, share of the limit | Download | Append, median |
|---|---|---|---|---|---|
| 100 MB/s | 64 | tmpfs | 99.7% | 101.2% | 3.5 ms |
| 100 MB/s | 16 | disk | 99.4% | 101.0% | 5.7 ms |
| 500 MB/s | 16 | tmpfs | 94.4% | 100.8% | 7.0 ms |
| 1 GB/s | 16 | tmpfs | 90.3% | 97.9% | 195.7 ms |

One event loop receives all uploads, and saturates at 0.6 to 0.9 GB/s on this machine.
