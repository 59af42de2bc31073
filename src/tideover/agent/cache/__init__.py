"""The piece cache, and the transfers of its bundles to peers and to the store."""
