# CORE-203: a redirect from S3's gateway crashed every agent

Found by an independent tester (a language model): 15 s of 302 replies ended all agents with `RecursionError`, and lost the commits in memory.

- Cause: botocore answers a redirect with a request for the bucket's region, which was redirected too. Only botocore's own exception types became a `StoreError`.
- Fix: Redirects are not followed, since the region is configured. Any exception of a request is a failure of that request.
- Test: `test_endless_redirect_is_a_store_error`
