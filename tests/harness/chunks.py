"""Finds chunks in a store, whose keys depend on when a server has created them."""

from tideover.filesystem.content.chunks import compute_digest


def list_chunk_keys(store, data):
    """Return the keys of the chunks with the digest of `data`."""
    name = compute_digest(data).hex()
    return [key for key in store.list_keys("chunks") if key.endswith(f"/{name}")]


def get_only_chunk_key(store, data):
    (key,) = list_chunk_keys(store, data)
    return key


def has_chunk(store, data):
    """Return whether `store` has an intact chunk with `data`."""
    return any(store.get(key) == data for key in list_chunk_keys(store, data))
