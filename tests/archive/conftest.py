from tests.store.conftest import file_server, isolate_environment, minio, shared_minio

__all__ = ["file_server", "isolate_environment", "minio", "shared_minio"]
