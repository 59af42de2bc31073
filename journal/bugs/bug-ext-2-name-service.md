# EXT-2: a user whom only LDAP or SSSD knows did not exist for the ranks

**Found by** an independent tester (a language model), with a mock of nscd: `getpwuid` found nothing, so `whoami` and `GETLOG` failed.

**Cause.** The daemons' sockets are below `/run` and `/var`, where FUSE serves the names, so they lead nowhere.

**Fix.** If `/etc/passwd` or `/etc/group` lacks the job's user or one of its groups, the sandbox resolves them on the host and sees copies of the files with those lines.

**Test.** `tests/filesystem/test_name_service.py`.

**Other users.** They stayed unknown, so `~colleague` was not expanded. A bind of the host's sockets would resolve them, but SSSD's client keeps its connection, and both clients map the daemon's changing cache. No image can hold either.
So a process in the host's namespaces answers nscd's protocol at the sandbox's `/run/nscd/socket`, with one connection for each lookup and no cache (`sandbox/name_service.py`). A capture that finds such a connection tries again.

**Cost.** One more process for each sandbox, only on a host with nscd or with a source other than `files` and `systemd`. An enumeration with `getpwent` lists only the files, since the protocol has none.
