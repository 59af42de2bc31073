"""A checkpoint stores each type map once, and keeps which maps are identical."""

import msgspec
from msgspec.structs import replace

from tideover.mpi.interface.abi import HANDLES
from tideover.mpi.objects.tables import (
    Datatype,
    File,
    FileView,
    create_tables,
    decode_tables,
    encode_tables,
)
from tideover.mpi.objects.type_maps import Contents, create_map, get_predefined_maps, resize_map

DOUBLE = get_predefined_maps()[HANDLES["DOUBLE"]]


def create_tables_with(*maps):
    tables = create_tables(0, 1)
    tables.datatypes = {handle: Datatype(handle, item) for handle, item in enumerate(maps)}
    return tables


def test_struct_has_the_same_extent_after_a_restore():
    """RANK-601. MPICH pads a struct only if its fields have different types."""
    record = resize_map(create_map([(0, 1, DOUBLE)]), 0, 12)
    tables = decode_tables(encode_tables(create_tables_with(record, record, replace(record))))
    first, *others = (item.type_map for item in tables.datatypes.values())
    structs = [create_map([(0, 1, first), (16, 1, item)], (), "struct") for item in others]
    assert [item.extent for item in structs] == [28, 32]


def test_map_is_stored_once_for_its_derived_types_and_views():
    """RANK-606"""
    points = create_map([(24 * index, 1, DOUBLE) for index in range(5000)])
    derived = [create_map([(index, 1, points)]) for index in range(20)]
    derived.append(replace(DOUBLE, contents=Contents("DARRAY", old_type=points)))
    tables = create_tables_with(points, *derived)
    tables.files[1] = File(1, b"", (), 3, 0, 0, FileView(8, DOUBLE, points), 0, 0, 0)

    data = encode_tables(tables)

    assert len(data) < 1.5 * len(encode_tables(create_tables_with(points)))
    assert (restored := decode_tables(data)) == tables
    assert restored.datatypes[5].type_map.children[0] is restored.files[1].view.filetype


def test_maps_that_format_3_has_stored_in_place():
    tables = create_tables_with(create_map([(8, 2, DOUBLE)]))
    assert decode_tables(msgspec.msgpack.encode(tables)) == tables
