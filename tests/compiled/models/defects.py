"""A model of 3 steps with the defects that its arguments name.

marker: it uses markers in place of the client.
crash: the last rank dies once, after the last step, so that the model is restarted.
early_exit: the last rank exits with 0 once, after the last step and before its last write.
background: each step leaves an orphan and a child that write files later.
kill_node: the node is killed once, before the first step. `segments` gets MPICH's shared memory.
open_file, open_gzip: a file stays open.
merge_glob, merge_shell: rank 0 merges the ranks' files, in step 2 or after the last step.
own_searches: the ranks search only for files of their own.
"""

import glob
import gzip
import importlib.util
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from mpi4py import MPI

from tideover import client

FINAL_STEP = 3
defects, comm = sys.argv[1:], MPI.COMM_WORLD
restart_path = Path(f"restart.{comm.rank}")


def exit_once(defect, exit_code):
    path = Path(os.environ["CONTROL_DIRECTORY"], f".{defect}")
    if defect in defects and comm.rank == comm.size - 1 and not path.exists():
        path.touch()
        os._exit(exit_code)


def search_own_files():
    glob.glob("restart.*")
    os.system(f"cat record.*.{comm.rank} > /dev/null")
    if comm.rank == 0:
        Path("table.1").touch()
        os.system("cat table.* restart.* > /dev/null; rm -f old.*")
        sys.path.append(os.getcwd())
        importlib.util.find_spec("absent_module")
        Path("summary.0").touch()
        Path("summary.0").read_text()


segments_path = Path(os.environ["CONTROL_DIRECTORY"], "segments")
if "kill_node" in defects and comm.rank == 0 and not segments_path.exists():
    mappings = Path("/proc/self/maps").read_text()
    segments_path.write_text(" ".join(re.findall(r"/dev/shm/mpich\S+", mappings)))
    os.killpg(0, signal.SIGKILL)
client.get_restart_directory()
if "own_searches" in defects and comm.rank == 0:
    os.listdir()
start_step = int(restart_path.read_text()) if restart_path.exists() else 0
if "open_file" in defects or "open_gzip" in defects:
    log = (gzip.open if "open_gzip" in defects else open)(f"log.{comm.rank}", "at")
for step in range(start_step + 1, FINAL_STEP + 1):
    comm.barrier()
    Path(f"record.{step}.{comm.rank}").write_text(str(step))
    restart_path.write_text(str(step))
    if "own_searches" in defects:
        search_own_files()
    if "merge_glob" in defects and (step, comm.rank) == (2, 0):
        Path("merged").write_text(str(glob.glob("record.1.*")))
    if "background" in defects:
        os.system(f"(sleep 0.3; echo complete > late.{step}.{comm.rank}) &")
        subprocess.Popen(["sh", "-c", f"sleep 0.6; gzip record.{step}.{comm.rank}"])
    if "marker" in defects:
        print(f"step {step}")
    elif client.begin_checkpoint(step, step == FINAL_STEP):
        client.end_checkpoint()
exit_once("crash", 1)
if "merge_shell" in defects and comm.rank == 0:
    os.system("cat record.* > merged")
exit_once("early_exit", 0)
Path(f"summary.{comm.rank}").write_text("complete")
