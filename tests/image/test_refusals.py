"""What no image can hold delays the cut, or stops the job by name."""

import os
import socket
import struct
import types

import msgspec
import pytest

from tests.image import corpus
from tests.image.driver import run_plan
from tideover.errors import CorruptDataError, ProgramError
from tideover.image import RestoreError, read_clocks, records
from tideover.image.arch import aarch64, x86_64
from tideover.image.descriptors import event_counters
from tideover.image.descriptors.base import OpenDescription
from tideover.image.descriptors.kinds import classify_description
from tideover.support import procfs
from tideover.support.address_space import RUNTIME_ADDRESSES
from tideover.support.architecture import IS_AARCH64, MACHINE
from tideover.support.libc import PAGE_SIZE
from tideover.tracing.batch import CONTROL_ADDRESSES

needs_sandbox = pytest.mark.usefixtures("kernel_support")


@pytest.fixture
def server_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield listener.getsockname()[1]


@needs_sandbox
def test_cut_waits_for_a_connection_to_close(tmp_path, server_port):
    plan = corpus.create_plan(
        [f"descriptors connection {server_port}"], tmp_path, restore_interval=1
    )
    result = run_plan(plan)
    corpus.check_result(result, corpus.run_uninterrupted(plan))
    reason = f"has a TCP connection to 127.0.0.1 port {server_port}"
    assert any(text.startswith("rank 0 ") and reason in text for text in result.retry_reasons)


@needs_sandbox
def test_permitted_connection_is_reset_by_a_restore(tmp_path, server_port):
    program = f"descriptors connection {server_port}"
    result = run_plan(
        corpus.create_plan([program], tmp_path, restore_interval=1, permits_connection_reset=True)
    )
    assert (result.error, result.exit_codes) == (None, [0])
    assert result.outputs[0].split()[0] == b"ConnectionResetError"


@needs_sandbox
def test_cut_waits_for_a_descriptor_in_flight(tmp_path):
    plan = corpus.create_plan(["descriptors descriptor_in_flight"], tmp_path, restore_interval=1)
    result = run_plan(plan)
    assert (result.error, result.outputs) == (None, [b"received\n"])
    assert any("unread descriptors" in reason for reason in result.retry_reasons)


@needs_sandbox
def test_capture_names_the_rank_and_the_refused_object(tmp_path):
    plan = corpus.create_plan(["processes signals", "descriptors packet_pipe"], tmp_path)
    error = run_plan(plan).error
    assert error.startswith("ProgramError: rank 1 (process ")
    assert "has a pipe in packet mode" in error


@needs_sandbox
@pytest.mark.parametrize(
    "address",
    [
        RUNTIME_ADDRESSES.start - PAGE_SIZE,
        RUNTIME_ADDRESSES.start + (600 << 30),
        CONTROL_ADDRESSES.start,
        RUNTIME_ADDRESSES.stop - PAGE_SIZE,
    ],
    ids=hex,
)
def test_mapping_in_the_addresses_of_the_runtime_is_refused(tmp_path, address):
    error = run_plan(corpus.create_plan([f"states fixed_mapping {address}"], tmp_path)).error
    assert error.startswith("ProgramError: ") and "in the runtime's addresses" in error


def change_mapped_file(plan, metadata):
    """Change the file once it is mapped. Its size and its time of modification stay."""
    path = plan.directory / "table"
    if any(os.fsencode(path) == getattr(file, "path", None) for file in list_files(metadata)):
        status = path.stat()
        path.write_bytes(b"other")
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    return metadata


def list_files(metadata):
    return records.decode_image(metadata).files


@needs_sandbox
def test_restore_names_a_mapped_file_with_other_content(tmp_path):
    (path := tmp_path.resolve() / "table").write_bytes(b"first")
    program = f"files host_mapping {path}"
    plan = corpus.create_plan(
        [program], tmp_path, restore_interval=1, edit_image=change_mapped_file
    )
    result = run_plan(plan)
    assert result.error.startswith(f"RestoreError: {path}, which the program had mapped")
    assert b"other" not in result.outputs[0]


@pytest.mark.parametrize(
    ("path", "name"),
    [(b"anon_inode:[io_uring]", "kind io_uring,"), (b"/dev/nvidia0", "device /dev/nvidia0,")],
)
def test_unknown_kind_is_refused_by_name(path, name):
    owner = types.SimpleNamespace(label="rank 3", pid=os.getpid())
    status = os.stat_result((0,) * 10)
    description = OpenDescription(owner, 7, path, status, "", 0)
    inspection = types.SimpleNamespace(streams={})
    with pytest.raises(ProgramError, match=f"rank 3, in descriptor 7, has .*{name}"):
        classify_description(description, inspection)


def change_architecture(plan, metadata):
    image = records.decode_image(metadata)
    image.architecture = "riscv64"
    return records.encode_image(image)


@needs_sandbox
def test_restore_names_another_architecture(tmp_path):
    plan = corpus.create_plan(["processes identity"], tmp_path, edit_image=change_architecture)
    assert run_plan(plan).error == f"RestoreError: the image is for riscv64, not for {MACHINE}"


@pytest.mark.parametrize(
    ("mask", "vector_bytes", "message"),
    [
        (0b11, 16, "features that this one lacks: 0x2 of AT_HWCAP$"),
        (0b01, 32, "had SVE vectors of 256 bits and .* this one has SVE vectors of 128 bits"),
    ],
)
def test_other_aarch64_processor_is_refused(monkeypatch, mask, vector_bytes, message):
    def encode_state(vector_bytes):
        return struct.pack("<II8xH6x", 0x405, 16, vector_bytes)

    monkeypatch.setattr(aarch64, "read_register_layout", lambda: {16: (0b101, 0), 26: (0, 0)})
    template = encode_state(16)
    assert aarch64.convert_extended_state(template, {16: (1, 0), 26: (0, 0)}, template) == template
    layout = {16: (mask, 0), 26: (0, 0)}
    with pytest.raises(RestoreError, match=message):
        aarch64.convert_extended_state(encode_state(vector_bytes), layout, template)


@pytest.mark.skipif(IS_AARCH64, reason="executes cpuid")
def test_registers_that_the_processor_lacks_are_refused():
    component, state = 40, bytearray(1024)
    state[512:520] = (1 << component).to_bytes(8, "little")
    layout = {component: (576, 64)}
    assert x86_64.convert_extended_state(bytes(state), layout, bytes(1024)) == bytes(1024)
    state[576] = 1
    with pytest.raises(RestoreError, match="XSAVE component 40, which this CPU lacks"):
        x86_64.convert_extended_state(bytes(state), layout, bytes(1024))


@pytest.mark.parametrize(
    ("metadata", "message"),
    [(b"\xc1", "invalid metadata"), (msgspec.msgpack.encode({"version": 4}), "format version 4")],
)
def test_metadata_of_another_format_is_refused(metadata, message):
    with pytest.raises(CorruptDataError, match=message):
        read_clocks(metadata)


@pytest.mark.parametrize("count", [0, 1, 2, 9])
@pytest.mark.parametrize("flags", [0, os.EFD_SEMAPHORE])
def test_mode_of_an_eventfd_is_detected_without_a_change(count, flags):
    with open(os.eventfd(count, flags), "rb") as file:
        assert event_counters.detect_semaphore(file.fileno(), count) == bool(flags)
        info = procfs.read_descriptor_info(os.getpid(), file.fileno())
        assert int(info["eventfd-count"], 16) == count
