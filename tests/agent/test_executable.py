import subprocess

from tideover.agent.startup.executable import resolve_libraries


def test_origin_of_a_linked_executable_is_its_real_directory(tmp_path):
    (directory := tmp_path.resolve() / "build").mkdir()
    library_options = ["-shared", "-o", "libmodel.so"]
    program_options = ["-o", "model", "-L.", "-lmodel", "-Wl,-rpath,$ORIGIN"]
    for source, options in (
        (b"int run(void) { return 0; }", library_options),
        (b"int run(void); int main(void) { return run(); }", program_options),
    ):
        subprocess.run(["cc", "-xc", "-", *options], input=source, cwd=directory, check=True)
    (link := tmp_path / "model").symlink_to(directory / "model")
    assert resolve_libraries(str(link), {})["libmodel.so"] == directory / "libmodel.so"
