"""An export is read once, whole and with its caveats, through any link and from a tar."""

import tarfile

import pytest

import hypersum
from tests.analysis.silences import silent_links  # noqa: F401
from tests.analysis.stores import publish
from tests.support.analysis.commands import run

pytest.importorskip("graphblas")

DAY = "2026-03-02"
pytestmark = pytest.mark.usefixtures("silent_links")


@pytest.fixture(scope="module")
def export(tmp_path_factory):
    cells = {("10.0.0.1", "10.9.0.1"): 90, ("2001:db8::1", "2001:db8::2"): 10}
    store = publish(tmp_path_factory.mktemp("day"), {(DAY, 1): cells})

    def export(out, days=f"2d..{DAY}"):
        out.parent.mkdir(exist_ok=True)
        assert run(store, f"export {days} --skip-missing --out {out}").exit_code == 0
        return out

    return export


def tar_of(folder, times=1):
    with tarfile.open(path := folder.with_suffix(".tar"), "w", format=tarfile.USTAR_FORMAT) as archive:
        for _ in range(times):
            archive.inodes.clear()  # As in another run of `tar -r`.
            archive.add(folder, f"./{folder.name}")
    return path


def seen(path):
    return (array := hypersum.read(path)).sum(), len(array.caveats)


@pytest.mark.parametrize("name", ["a.grb", "z.grb"])
@pytest.mark.parametrize("is_hard", [False, True])
def test_a_linked_matrix_counts_once_and_keeps_its_caveats(export, tmp_path, name, is_hard):
    link = (real := export(tmp_path / "days/m.grb")).with_name(name)
    link.hardlink_to(real) if is_hard else link.symlink_to(real.name)
    assert seen(real.parent) == seen(tar_of(real.parent)) == seen(tar_of(real.parent, 2)) == (100, 1)


@pytest.mark.parametrize("ending", ["grb", "csv", "mtx"])
def test_what_lies_beside_an_export_goes_with_the_real_file(export, tmp_path, ending):
    real, link = export(tmp_path / f"days/m.{ending}"), tmp_path / f"latest.{ending}"
    link.symlink_to(real)
    assert seen(link) == (100, 1)
    assert seen(export(link, DAY)) == seen(real) == (100, 0)
    assert seen(export(link)) == seen(real) == (100, 1)


def test_a_tar_that_ends_early_is_refused(export, tmp_path):
    for name in "ab":
        export(tmp_path / f"days/{name}.grb")
    with tarfile.open(path := tar_of(tmp_path / "days")) as archive:
        at, whole = archive.getmember("./days/b.grb").offset, path.read_bytes()
    assert seen(path) == (200, 1)
    damaged = (whole[:at] + wrong + whole[at + len(wrong) :] for wrong in (b"9", bytes(512), bytes(1024)))
    for data in whole[:at], whole[: at + 100], whole + whole, *damaged:
        path.write_bytes(data)
        with pytest.raises(hypersum.HypersumError, match="cut short or damaged"):
            hypersum.read(path)


@pytest.mark.parametrize("suffix", [".caveats.txt", ".rest.csv"])
@pytest.mark.parametrize("before", ["nothing", "link", "file"])
def test_it_is_found_under_the_name_that_was_given_too(export, tmp_path, suffix, before):
    (link := tmp_path / "latest.grb").symlink_to(real := export(tmp_path / "days/m.grb"))
    own, beside = (path.with_name(path.name + suffix) for path in (link, real))
    if before != "nothing":
        own.symlink_to(beside) if before == "link" else beside.rename(own)
    assert seen(export(link)) == seen(real) == (100, 1)
    assert own.samefile(beside)
    export(link, DAY)
    assert not list(tmp_path.rglob("*.caveats.txt"))


def test_a_link_that_is_turned_elsewhere_leaves_the_old_caveats_behind(export, tmp_path):
    (link := tmp_path / "days/latest.grb").parent.mkdir()
    link.symlink_to((old := tmp_path / "days/old.grb").name)
    assert seen(export(link).parent) == seen(tar_of(link.parent)) == (100, 1)
    link.unlink()
    link.symlink_to(export(tmp_path / "new.grb", DAY))
    assert seen(link) == seen(export(link, DAY)) == (100, 0)
    assert seen(old) == (100, 1)


@pytest.mark.parametrize("days", [DAY, f"3d..{DAY}"])
@pytest.mark.parametrize("then", ["turned", "removed", "side files linked"])
def test_an_export_never_writes_into_the_files_of_another(export, tmp_path, then, days):
    (link := tmp_path / "latest.mtx").symlink_to("old.mtx")
    export(link).unlink()
    (tmp_path / "old.mtx").rename(tmp_path / "old.mtx.gz")
    olds = {path: (path.stat().st_ino, path.read_bytes()) for path in tmp_path.glob("old.mtx.*.*")}
    if then != "removed":
        link.symlink_to("new.mtx")
    for path in olds if then == "side files linked" else ():
        path.with_name(path.name.replace("old", "new")).symlink_to(path)
    assert (
        hypersum.read(export(link, days)).caveats == hypersum.read(export(tmp_path / "a.mtx", days)).caveats
    )
    assert hypersum.read(link).sum() == 100
    assert len(olds) == 2
    assert olds == {path: (path.stat().st_ino, path.read_bytes()) for path in olds}


def test_nor_does_it_get_the_caveats_of_one_that_has_gone(export, tmp_path):
    new = export(tmp_path / "days/new.grb", DAY)
    (link := new.with_name("latest.grb")).symlink_to("old.grb")
    export(link).unlink()
    new.with_name("old.grb").unlink()
    link.symlink_to(new.name)
    assert seen(link) == seen(tar_of(link.parent)) == (100, 0)


def test_each_file_may_be_a_link_into_a_store_of_contents(export, tmp_path):
    matrix = export(tmp_path / "days/m.mtx")
    for suffix, name in ("", "1.mtx"), (".rest.csv", "2.rest.csv"), (".caveats.txt", "3.txt"):
        path = matrix.with_name(matrix.name + suffix)
        path.symlink_to(path.rename(tmp_path / name))
    assert seen(matrix) == (100, 1)


def test_a_selection_by_a_vector_has_the_vector_s_caveats(export, tmp_path):
    senders = hypersum.read(export(tmp_path / "part.grb")).sum(axis=1)
    store = publish(tmp_path, {(DAY, 1): {("10.0.0.1", "10.9.0.1"): 7, ("10.0.0.2", "10.9.0.1"): 5}})
    day = hypersum.open(store).day(DAY)
    for whole in day, day.load(), day * 1, day.T.T:
        picked = whole[senders, :], whole.either(senders), whole.exclude(senders), whole.sum(axis=1)[senders]
        assert [(one.sum(), one.caveats) for one in picked] == [(n, senders.caveats) for n in (7, 7, 5, 7)]
        assert whole[:, senders].T["10.0.0.0/8", :].caveats == senders.caveats != whole.caveats
    assert day[senders, :].hour(1).caveats == senders.caveats
