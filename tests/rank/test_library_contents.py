"""What steps change in the libraries' objects from set-up survives a restore."""

import textwrap

import pytest

from tests.rank.test_outside_variables import start_process  # noqa: F401
from tests.sandbox.fault_runs import assert_survives_reclaim
from tideover.rank.failures import DivergenceError

FIGURE_SETUP = """
import zlib
from matplotlib import colors
from matplotlib.figure import Figure
figure = Figure(figsize=(2, 2), dpi=40)
axes = figure.subplots()
def summarize():
    figure.savefig(stream := io.BytesIO(), format="raw")
    return zlib.crc32(stream.getvalue())
"""
IMAGE_SETUP = """
import zlib
from PIL import Image, ImageDraw
def summarize():
    return zlib.crc32(canvas.convert("RGB").tobytes())
"""
PHASE_SETUP = """
class SpinUp:
    rate = 0
class Production:
    rate = 1
"""
# Set-up code and the body of a step.
PROGRAMS = {
    "line that grows": (
        FIGURE_SETUP + "line, = axes.plot([], [])",
        """
        line.set_data(np.append(line.get_xdata(), step), np.append(line.get_ydata(), step % 3))
        if step == 11:
            axes.relim()
        """,
    ),
    "color limits with a colorbar": (
        FIGURE_SETUP + "image = axes.imshow(np.eye(2))\nfigure.colorbar(image)",
        """
        if step == 3:
            image.set_clim(-5, 20)
        image.set_data(np.eye(2) * step)
        state["u"] += step % 4 == 0 and summarize()
        """,
    ),
    "layout that each frame refines": (
        FIGURE_SETUP
        + "figure.set_layout_engine('constrained')\nfigure.colorbar(axes.imshow(np.eye(2)))",
        'state["u"] += step % 2 and summarize()',
    ),
    "artists that the first frame creates": (
        FIGURE_SETUP
        + "axes = figure.add_axes((0, 0, 1, 1))\nimage, line = axes.imshow([[0]]), None",
        """
        global line
        if step % 4 == 3:
            if line is None:
                line, = axes.plot([0, 0.2], label="mean")
                axes.axhline(0)
                axes.legend()
                figure.colorbar(image)
            state["u"] += summarize() + len(line.get_xdata())
        """,
    ),
    "limits and title": (
        FIGURE_SETUP + "axes.plot([0, 1])",
        """
        axes.set_ylim(0, max(axes.get_ylim()[1], step % 5 + (step == 3) * 9))
        if step == 2:
            axes.set_title("production")
        """,
    ),
    "norm that scales itself": (
        FIGURE_SETUP + "norm = colors.Normalize()",
        'state["u"] += step and norm(state["u"] * step).data',
    ),
    "arrows that scale themselves": (
        FIGURE_SETUP + "arrows = axes.quiver(np.eye(2), np.eye(2))",
        """
        arrows.set_UVC(np.eye(2) * step, np.eye(2))
        state["u"] += step % 4 == 3 and summarize()
        """,
    ),
    "mesh, points and bars": (
        FIGURE_SETUP
        + "mesh, points, bars = axes.pcolormesh(np.eye(2)), axes.scatter(0, 0), axes.bar(0, 1)",
        """
        mesh.set_array(mesh.get_array() * 0.9)
        points.set_offsets(points.get_offsets() + 0.1)
        bars[0].set_height(bars[0].get_height() + 0.05)
        """,
    ),
    "axes that each frame clears": (
        FIGURE_SETUP,
        """
        if step % 4 == 3:
            axes.clear()
            axes.semilogy([1, step])
            axes.set_title(str(step))
            state["u"] += summarize()
        """,
    ),
    "figure that each frame clears": (
        FIGURE_SETUP,
        """
        if step % 4 == 0:
            figure.clf()
            figure.colorbar(figure.subplots().imshow(np.eye(2) * step))
            state["u"] += summarize()
        """,
    ),
    **{
        f"drawing in mode {mode}": (
            IMAGE_SETUP + f"canvas = Image.new('{mode}', (12, 4))\ndraw = ImageDraw.Draw(canvas)",
            "draw.point((step, step % 4), (step % 7 * 30, 9, 0))",
        )
        for mode in ("RGB", "P")
    },
    "names and attrs of pandas": (
        """
        import pandas
        table, series = pandas.DataFrame({"x": [1.0]}), pandas.Series([1.0])
        view = pandas.Series(state["u"], copy=False)
        def summarize():
            return table.attrs, table.index.name, table.columns.name, series.name, view.attrs
        """,
        """
        if step == 3:
            table.index.name, table.columns.name, series.name = "station", "field", "depth"
            table.attrs["step"] = view.attrs["step"] = step
        """,
    ),
    "masking of netCDF4": (
        """
        import netCDF4
        with netCDF4.Dataset(output / "wind.nc", "w") as file:
            file.createVariable("wind", "f8", fill_value=7.0)
        forcing = netCDF4.Dataset(output / "wind.nc")
        """,
        """
        if step == 3:
            forcing.set_auto_mask(False)
        state["u"] += np.ma.filled(forcing["wind"][...], 0)
        """,
    ),
    "settings of a log handler": (
        """
        import logging
        logger, handler = logging.Logger("ocean"), logging.StreamHandler(text := io.StringIO())
        logger.addHandler(handler)
        summarize = text.getvalue
        """,
        """
        if step == 3:
            handler.setLevel(logging.INFO)
            handler.setFormatter(logging.Formatter("production %(message)s"))
        logger.handlers[0].level or text.write("debug")
        handler.handle(logging.makeLogRecord({"msg": step}))
        """,
    ),
    "nodes of a DataTree": (
        "import xarray\ntree = xarray.DataTree.from_dict({'sum': xarray.Dataset({'h': 0.0})})",
        """
        tree[f"s{step}"] = xarray.Dataset({"u": ("x", state["u"].copy())}, {"x": range(4)})
        tree["sum/h"] = tree["sum/h"] + tree[f"s{step // 2}/u"].sel(x=1, drop=True)
        state["u"] += len(tree.children) + tree["sum/h"].item()
        """,
    ),
    "class of an instance": (
        PHASE_SETUP + "phase = SpinUp()",
        """
        if step == 3:
            phase.__class__ = Production
        state["u"] += phase.rate
        """,
    ),
    "lines that each frame removes": (
        FIGURE_SETUP + "axes.set(xlim=(0, 1), ylim=(0, 12))",
        """
        if step % 4 == 3:
            for line in axes.lines:
                line.remove()
            axes.plot([1, step], "k")
            state["u"] += summarize()
        """,
    ),
    "arrays in typed containers": (
        """
        from numba.typed import Dict, List
        heat, tracers = np.zeros(4), Dict()
        sums, tracers["u"] = List([heat, np.zeros(4)]), state["u"]
        """,
        """
        sums[0][:] += step
        sums[1][:] += heat
        tracers["u"][:] += sums[1]
        """,
    ),
    **{
        f"fields of a jitclass that start as {array}": (
            f"""
            import numba
            @numba.experimental.jitclass(dict(old=numba.float64[:], new=numba.float64[:]))
            class Levels:
                def __init__(self, argument):
                    self.old = self.new = {array}
                def push(self):
                    self.old, self.new = self.new, self.new + 1
            levels = Levels(np.zeros(4))
            """,
            'state["u"] += levels.old\nstep and levels.push()',
        )
        for array in ("argument", "np.zeros(4)")
    },
    "field of a jitclass that is a view of another": (
        """
        import numba
        @numba.experimental.jitclass(dict(field=numba.float64[:], inner=numba.float64[:]))
        class Grid:
            def __init__(self):
                self.field = np.zeros(6)
                self.inner = self.field[:4]
        grid = Grid()
        """,
        'grid.inner[:] += step\nstate["u"] += grid.field.sum()',
    ),
    "field of a jitclass that selects a row of another": (
        """
        import numba
        @numba.experimental.jitclass(dict(series=numba.float64[:, :], row=numba.float64[:]))
        class Forcing:
            def __init__(self):
                self.series = np.arange(16.0).reshape(4, 4)
                self.select_row(0)
            def select_row(self, index):
                self.row = self.series[index]
        forcing = Forcing()
        """,
        'state["u"] += forcing.row.sum()\nforcing.select_row(step % 4)',
    ),
    "variables that xarray's objects share": (
        """
        import xarray
        dataset = xarray.Dataset({name: ("x", np.zeros(4)) for name in "hg"})
        h, g, variable = dataset["h"], dataset["g"], xarray.Variable("x", np.zeros(4))
        """,
        """
        h.values, variable.data = h.values + step, variable.data + 1
        if step:
            dataset["g"] = dataset["g"] + 1
        state["u"] += dataset["h"].values + dataset["g"].values + g.values + variable.values
        """,
    ),
    "handler of a stream that a step adds": (
        """
        import logging
        logger, text = logging.getLogger("tests.late_stream"), io.StringIO()
        logger.handlers.clear()
        summarize = text.getvalue
        """,
        """
        if step == 3:
            logger.addHandler(logging.StreamHandler(text))
        logger.error(step)
        if step == 11:
            logger.handlers.clear()
        """,
    ),
    "stream that only a handler holds": (
        """
        import logging
        handler = logging.StreamHandler(io.StringIO())
        def summarize():
            return handler.stream.getvalue()
        """,
        'handler.handle(logging.makeLogRecord({"msg": step}))',
    ),
    "function bound to an instance": (
        PHASE_SETUP + "model = Production()\ndef get_rate(self):\n    return self.rate",
        """
        if step == 3:
            model.mix = types.MethodType(get_rate, model)
        state["u"] += step > 3 and model.mix()
        """,
    ),
}


def build_source(setup, step):
    body = textwrap.indent(textwrap.dedent(step), "    ")
    names = "__all__ = ['advance', 'summarize', 'state']"
    return f"{textwrap.dedent(setup)}\ndef advance(state, step):\n{body}\n{names}"


@pytest.mark.parametrize("checkpoint_step", [2, 6])
@pytest.mark.parametrize("name", PROGRAMS)
def test_changed_object_is_restored(start_process, name, checkpoint_step):  # noqa: F811
    survivor = start_process(source := build_source(*PROGRAMS[name]))
    survivor.run_until(checkpoint_step)
    checkpoint = survivor.save()
    expected = survivor.run_until(12)
    for process in (start_process(source), survivor):
        process.restore(checkpoint)
        assert process.run_until(12) == expected


def test_assigned_class_that_step_defines_is_refused(start_process):  # noqa: F811
    step = "phase.__class__ = type('Late', (SpinUp,), {})"
    process = start_process(build_source(PHASE_SETUP + "phase = SpinUp()", step))
    process.run_until(3)
    with pytest.raises(DivergenceError, match=r"phase\.__class__"):
        process.save()


def test_colormap_that_step_selects_is_restored(start_process):  # noqa: F811
    setup = FIGURE_SETUP + "image = axes.imshow(np.eye(2))"
    original = start_process(source := build_source(setup, "step == 2 and image.set_cmap('gray')"))
    expected = original.run_until(3)
    checkpoint = original.save()
    (replacement := start_process(source)).restore(checkpoint)
    assert replacement.run_until(3) == expected


def test_view_of_level_that_jitclass_swaps_is_restored(start_process):  # noqa: F811
    setup = """
        import numba
        @numba.experimental.jitclass(dict(old=numba.float64[:], new=numba.float64[:]))
        class Levels:
            def __init__(self):
                self.old, self.new = np.zeros(4), np.ones(4)
        levels = Levels()
        first = levels.old
        """
    step = (
        "levels.old, levels.new = levels.new, levels.old\nstate['u'] += first + step * levels.old"
    )
    original = start_process(source := build_source(setup, step))
    original.run_until(2)
    checkpoint = original.save()
    expected = original.run_until(5)
    (replacement := start_process(source)).restore(checkpoint)
    assert replacement.run_until(5) == expected


@pytest.mark.parametrize(
    "frame",
    [
        "if artist is None:\n    artist = figure.colorbar(image)\n    axes.set_title('u')",
        "if artist is not None:\n    artist.remove()\nartist = axes.contourf(np.eye(2) * step)",
        "if artist:\n    artist.remove()\nartist = axes.contour(np.eye(2) * step)",
        "if artist is None:\n    artist = axes.imshow(np.eye(2) * step, vmin=0, vmax=9)\n"
        "artist.set_data(np.eye(2) * step)",
        "for item in axes.collections:\n    if hasattr(item, 'U'):\n        item.remove()\n"
        "axes.quiver(step, 1)",
        "if artist is None:\n    artist = axes.imshow([[step]], vmin=0, vmax=9)\n"
        "else:\n    artist.set_data([[step]])",
        "if not axes.lines:\n    axes.axhline(0.5)",
    ],
    ids=["colorbar", "filled_contours", "contours", "image", "arrows", "else", "test_of_lines"],
)
def test_program_creates_its_artists_again(start_process, frame):  # noqa: F811
    setup = FIGURE_SETUP + "image, artist = figure.add_axes((0, 0, 0.4, 1)).imshow(np.eye(2)), None"
    frame += "\nimage.set_data(np.eye(2) / step)\nfigure.savefig(io.BytesIO())"
    frame += "\nstate['u'] += summarize()"
    step = "global artist\nif step % 2:\n" + textwrap.indent(frame, "    ")
    original = start_process(source := build_source(setup, step))
    original.run_until(3)
    checkpoint = original.save()
    expected = original.run_until(6)
    (replacement := start_process(source)).restore(checkpoint)
    assert replacement.run_until(6) == expected


@pytest.mark.parametrize(
    "step",
    [
        "step == 2 and note.remove()",
        "step and figure.subplots_adjust(left=figure.subplotpars.left + 0.02)",
    ],
    ids=["removed_artist", "margins"],
)
def test_structure_of_figure_is_restored(start_process, step):  # noqa: F811
    source = build_source(FIGURE_SETUP + "note = axes.text(0, 0, 'spin-up')", step)
    original = start_process(source)
    expected = original.run_until(3)
    checkpoint = original.save()
    (replacement := start_process(source)).restore(checkpoint)
    assert replacement.run_until(3) == expected


@pytest.mark.parametrize(
    "step",
    [
        "step and axes.lines[-1].remove()\naxes.plot([0, step], 'k')",
        "step and axes.images[-1].remove()\naxes.imshow([[step]], vmin=0, vmax=9)",
    ],
    ids=["line", "image"],
)
def test_frame_removes_artist_of_previous_frame(start_process, step):  # noqa: F811
    original = start_process(source := build_source(FIGURE_SETUP, step))
    original.run_until(3)
    checkpoint = original.save()
    expected = original.run_until(5)
    (replacement := start_process(source)).restore(checkpoint)
    assert replacement.run_until(5) == expected


@pytest.mark.parametrize(
    "step",
    [
        "if artists is not None:\n    artists.remove()\n"
        "artists = axes.bar([0, 1], step, color='k')",
        "for artist in artists:\n    artist.remove()\n"
        "artists = [*axes.plot([0, step], 'k'), axes.text(0, 0, step)]",
        "if artists is None:\n    artists = axes.imshow([[0]], vmin=0, vmax=9)\n"
        "    figure.colorbar(artists, cax=bar_axes)\nartists.set_data([[step]])",
    ],
    ids=["bars", "list", "colorbar axes"],
)
def test_group_of_recreated_artists_is_accepted(start_process, step):  # noqa: F811
    setup = FIGURE_SETUP + "axes.set(xlim=(0, 1), ylim=(0, 9))\n"
    setup += f"artists = {None if 'None' in step else []}\n"
    setup += "bar_axes = figure.add_axes((0.9, 0, 0.1, 1))\n"
    setup += "def draw_frame(step):\n" + textwrap.indent(f"global artists\n{step}", "    ")
    setup += "\n    figure.savefig(io.BytesIO(), format='raw')"
    source = build_source(setup, "if step:\n    draw_frame(step)")
    (original := start_process(source)).run_until(3)
    checkpoint = original.save()
    expected = original.run_until(5)
    (replacement := start_process(source)).restore(checkpoint)
    assert replacement.run_until(5) == expected


def test_mesh_that_first_frame_creates_is_accepted(start_process):  # noqa: F811
    step = """
        global mesh
        if step:
            if mesh is None:
                mesh = axes.pcolormesh([[step]], vmin=0, vmax=9)
            mesh.set_array([[step]])
        """
    original = start_process(source := build_source(FIGURE_SETUP + "mesh = None", step))
    original.run_until(3)
    checkpoint = original.save()
    expected = original.run_until(5)
    (replacement := start_process(source)).restore(checkpoint)
    assert replacement.run_until(5) == expected


def test_assigned_class_of_instance_in_state_survives_reclaim(sandbox):
    sandbox.write_program(
        setup=PHASE_SETUP + 'phase = state["phase"] = SpinUp()',
        step="if step == 20: phase.__class__ = Production",
        end='(output_directory / f"rate_{comm.rank}").write_text(str(phase.rate))',
    )
    assert_survives_reclaim(sandbox)


def test_plot_and_drawing_survive_reclaim(sandbox):
    sandbox.write_program(
        setup=f"""{IMAGE_SETUP}{FIGURE_SETUP}
line, = axes.plot([], [])
canvas = Image.new("L", (200, 1))
pixels = canvas.load()
""",
        step="""
        line.set_data(np.arange(step + 1), np.append(line.get_ydata(), state["u"][0]))
        pixels[step, 0] = step
        """,
        end="""
        axes.relim()
        figure.savefig(output_directory / f"plot_{comm.rank}.png")
        canvas.save(output_directory / f"canvas_{comm.rank}.png")
        """,
    )
    assert_survives_reclaim(sandbox)
