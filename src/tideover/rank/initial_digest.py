"""A digest of the whole job's initial state, on which alone the result of step 0 may depend."""

import operator

import xxhash

from tideover.comm.collectives import Collectives
from tideover.comm.endpoint import Endpoint
from tideover.comm.messages import RUNTIME_CONTEXT, create_signature
from tideover.comm.operations import create_object_reduction


def combine_initial_digests(endpoint: Endpoint, own_state: bytes) -> str:
    """Return a digest of every rank's `own_state`. All ranks call this at the end of set-up.

    A replacement gets the others' part from its log, so only its own part can differ.
    """
    own_digest = xxhash.xxh3_128_intdigest(own_state, endpoint.rank)
    collectives = Collectives(endpoint, range(endpoint.size), endpoint.rank, RUNTIME_CONTEXT)
    job_digest = 0
    if collectives.begin(create_signature("job.run")):
        job_digest = collectives.allreduce(own_digest, create_object_reduction(operator.xor))
    job_digest = collectives.finish_object(job_digest)
    return xxhash.xxh3_128_hexdigest(f"{job_digest} {own_digest}".encode())
