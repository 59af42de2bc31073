"""The client's directory exists whether or not the system allows a private mount."""

from tideover.rank.compiled import memory_directory


def test_plain_directory_is_used_if_user_namespaces_are_forbidden(tmp_path, monkeypatch):
    def refuse_mount(path):
        raise PermissionError

    monkeypatch.setattr(memory_directory, "_mount_in_new_namespace", refuse_mount)

    assert memory_directory.mount_memory_directory(tmp_path) == tmp_path
