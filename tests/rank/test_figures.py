"""A restore brings back a lasting matplotlib figure whole."""

import pytest

from tests.rank.test_library_contents import FIGURE_SETUP, build_source
from tests.rank.test_outside_variables import start_process  # noqa: F401
from tests.sandbox.fault_runs import assert_survives_reclaim
from tideover.rank.failures import DivergenceError

SETUP = FIGURE_SETUP + "artist, field = None, np.arange(1.0, 10).reshape(3, 3)\n"
# What step 1 does, and what each step does from then on.
FRAMES = {
    "added lines": ("axes.legend([], [])", "axes.axvline(step)"),
    "color cycle": ("axes.plot([1])", "axes.lines[-1].remove(); axes.plot([0, step])"),
    "tested legend": ("axes.axhline(0.5)", "if axes.get_legend() is None: axes.legend([], [])"),
    "trail": ("pass", "axes.plot([0, step]); len(axes.lines) > 3 and axes.lines[0].remove()"),
    "color map and limits": (
        "figure.colorbar(artist := axes.imshow(field)); artist.set_cmap('gray')",
        "artist.set_clim(0, step)",
    ),
    "mesh": ("artist = axes.pcolormesh(field * step)", "artist.set_array(field / step)"),
    "array of a mesh": (
        "artist = axes.pcolormesh(field).get_array()",
        "artist[step % 3] /= 2",
    ),
    "bars and contours": (
        "artist = axes.bar(['a', 'b'], 1), axes.contour(field)",
        "[x.remove() for x in artist]; artist = axes.bar([str(step)], 1), axes.contourf(field)",
    ),
    "labels of contours": ("artist = axes.contour(field)", "step == 4 and axes.clabel(artist)"),
    "triangles": (
        "from matplotlib import tri; artist = tri.Triangulation([0, 1, 0, 2], [0, 0, 1, 2])",
        "artist.set_mask([step % 2, 0]); axes.tricontourf(artist, [0, 1, 2, step]);"
        "state['u'] += artist.get_trifinder()(0.2, 0.2)",
    ),
    "library's object with an unsavable part": (
        "import jinja2; axes.loader = jinja2.DictLoader({'a': [], 'b': create_unsavable(0)})",
        "(rows := axes.loader.mapping['a']).append(step); axes.set_xlim(0, len(rows))",
    ),
    "twin axes": ("artist = axes.twinx()", "artist.plot([step, 2 * step], [0, 1])"),
    "generated norm class": (
        "figure.colorbar(artist := axes.imshow(field, norm='log'))",
        "artist.set_clim(1, 9 * step)",
    ),
    "generated axes class": (
        "from mpl_toolkits.axes_grid1.inset_locator import inset_axes;"
        "artist = inset_axes(axes, '40%', '40%')",
        "artist.plot([0, step])",
    ),
    "formatter with a closure": (
        "artist = counts = []; axes.xaxis.set_major_formatter(lambda *_: str(len(counts)))",
        "artist.append(step)",
    ),
    "dates": (
        "pass",
        "axes.plot([datetime.date(2000, 1, 1), datetime.date(2001, step, 1)], [0, 1])",
    ),
    "time series of pandas": (
        "pass",
        "import pandas; pandas.Series(step, pandas.date_range('2000', periods=3)).plot(ax=axes)",
    ),
    "three dimensions": (
        "artist = figure.add_subplot(projection='3d'); artist.plot_surface(field, field.T, field)",
        "artist.azim += 10",
    ),
    "arrows and annotation": (
        "axes.quiverkey(artist := axes.quiver(field, field), 0, 0, 1, '$u$');"
        "axes.annotate('x', (0, 0), (1, 1), arrowprops={'arrowstyle': '->'}, bbox={})",
        "artist.set_UVC(field, field * step); figure.savefig(io.BytesIO(), format='pdf')",
    ),
    "background for blitting": (
        "from matplotlib.backends.backend_agg import FigureCanvasAgg;"
        "FigureCanvasAgg(figure).draw(); artist = figure.canvas.copy_from_bbox(axes.bbox)",
        "axes.plot([0, step]); figure.canvas.draw(); figure.canvas.restore_region(artist);"
        "state['u'] += zlib.crc32(figure.canvas.buffer_rgba())",
    ),
    "pixels that accumulate": (
        "from matplotlib.backends.backend_agg import FigureCanvasAgg;"
        "(artist := FigureCanvasAgg(Figure((1, 1), 40))).figure.subplots(); artist.draw()",
        "artist.figure.draw_artist(artist.figure.axes[0].axhline(step / 9));"
        "state['u'] += zlib.crc32(artist.buffer_rgba())",
    ),
}


def build_frame_source(first, each, setup=""):
    step = f"""
        global artist
        if step == 1:
            {first}
        if step:
            {each}
            state["u"] += summarize()
        """
    return build_source(SETUP + setup, step)


@pytest.mark.parametrize("name", FRAMES)
def test_frames_after_two_restores_are_equal(start_process, name):  # noqa: F811
    (survivor := start_process(source := build_frame_source(*FRAMES[name]))).run_until(3)
    checkpoint = survivor.save()
    expected = survivor.run_until(6)
    (replacement := start_process(source)).restore(checkpoint)
    replacement.run_until(4)
    checkpoint = replacement.save()
    for process in (start_process(source), survivor):
        process.restore(checkpoint)
        assert process.run_until(6) == expected


def test_removal_of_one_of_two_texts_is_restored(start_process):  # noqa: F811
    setup = "note, label = axes.text(0, 0, 'spin-up'), axes.text(0, 0.5, 'u')"
    original = start_process(source := build_frame_source("note.remove()", "pass", setup))
    expected = original.run_until(3)
    checkpoint = original.save()
    (replacement := start_process(source)).restore(checkpoint)
    assert replacement.run_until(3) == expected


def test_longer_run_keeps_limits_and_artists_of_its_setup(start_process):  # noqa: F811
    setup = FIGURE_SETUP + "line, = axes.plot([], [])\naxes.set(ylim=(0, 9), xlim=(0, {}))\n"
    step = "line.set_data(range(step + 1), [*line.get_ydata(), step])\nstep == 2 and summarize()"
    (original := start_process(build_source(setup.format(4), step))).run_until(4)
    checkpoint = original.save()
    source = build_source(setup.format(8) + "axes.set_title('longer')\naxes.axvline(4)", step)
    expected = start_process(source).run_until(8)
    (extension := start_process(source)).restore(checkpoint)
    assert extension.run_until(8) == expected


def test_unsavable_part_from_setup_is_kept(start_process):  # noqa: F811
    setup = "axes.xaxis.set_major_formatter(operator.itemgetter(0)(['{:.3f}']).format)\n"
    setup += "axes.get_label = operator.itemgetter(0)"
    source = build_frame_source("pass", "axes.set_title(axes.get_label([step]))", setup)
    (original := start_process(source)).run_until(3)
    checkpoint = original.save()
    expected = original.run_until(4)
    (replacement := start_process(source)).restore(checkpoint)
    assert replacement.run_until(4) == expected


def test_use_of_unsavable_part_from_step_is_refused(start_process):  # noqa: F811
    source = build_frame_source("axes.select = operator.itemgetter(0)", "axes.select([step])")
    (original := start_process(source)).run_until(3)
    checkpoint = original.save()
    (replacement := start_process(source)).restore(checkpoint)
    with pytest.raises(DivergenceError, match="a itemgetter into a figure"):
        replacement.run_until(4)


def test_figure_beside_unsavable_value_is_not_created_again(start_process):  # noqa: F811
    step = """
        global artist
        if step:
            if artist is None:
                artist = types.SimpleNamespace(axes=Figure().subplots(), get=create_unsavable(0))
            artist.axes.axhline(step)
            state["u"] += len(artist.axes.lines)
        """
    (original := start_process(source := build_source(SETUP, step))).run_until(3)
    checkpoint = original.save()
    (replacement := start_process(source)).restore(checkpoint)
    with pytest.raises(DivergenceError, match="artist"):
        replacement.run_until(4)


def test_figures_of_pyplot_survive_reclaim(sandbox):
    sandbox.write_program(
        setup="""
        import matplotlib.pyplot as plt
        plt.rc("figure", figsize=(1, 1), max_open_warning=0)
        """,
        step="""
        if step < 24:
            plt.figure()
        if step % 10 == 1:
            plt.figure("history")
            plt.plot(step, state["u"][0], "o")
        """,
        end="""
        plt.title(len(plt.get_fignums()), y=0.5)
        plt.savefig(output_directory / f"history_{comm.rank}.png")
        plt.close("all")
        """,
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")
