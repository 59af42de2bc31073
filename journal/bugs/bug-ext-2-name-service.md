# EXT-2: a user whom only LDAP or SSSD knows did not exist for the ranks

**Found by** an independent tester (a language model), with a mock of nscd: `getpwuid` found nothing, so `whoami` and `GETLOG` failed.

**Cause.** The daemons' sockets are below `/run` and `/var`, where FUSE serves the names, so they lead nowhere.

**Fix.** If `/etc/passwd` or `/etc/group` lacks the job's user or one of its groups, the sandbox resolves them on the host and sees copies of the files with those lines.

**Test.** `tests/filesystem/test_name_service.py`.

**Open.** Other users of the service stay unknown. A bind of the host's sockets would resolve them, but SSSD's client keeps its connection, and both clients map the daemon's changing cache. No image can hold either,
so the first checkpoint would stop the job. A proxy for nscd's protocol that passes no cache would do, and is not built.
