"""The size of the code that decides what a day holds: python -m experiments.bookkeeping_size [COMMIT]

It counts the lines of the functions and classes that admit, compare, index, archive, expire, delete,
salvage and restore. Blank lines, comments, docstrings, imports and constants are left out.
A file is counted whole, unless names follow it.
"""

import ast
import subprocess
import sys

OLD_RELEASE = "ded6683"
LAST_FLAT = "3cfbb2fe"  # The last commit that has the paths in NOW.
BEFORE = {
    "admitting": "plan/ledger.py cluster/control/admission.py cluster/peer/regrowing.py"
    " work/intake.py:_days_of,Intake,admit,_shared_packets",
    "keeping": "store/books.py cluster/control/archive.py cluster/control/expiry.py",
    "deleting": "cluster/control/deletion.py cluster/control/losses.py"
    " cluster/control/admin.py:salvage,_require_day,delete,_delete_published",
    "restoring": "cluster/control/recovery.py cluster/control/admin.py:run,recover"
    " cluster/peer/ingest.py:Note",
}
NOW = {
    "admitting": "plan/ledger.py plan/admission.py work/comparing.py work/intake.py",
    "keeping": "store/index.py control/expiry.py",
    "deleting": "control/losses.py",
    "restoring": "control/recovery.py control/merging.py control/proving.py store/journal.py plan/changes.py"
    " control/coordinator.py:_restore,_plan_restore,_finish_restore,_prove,_await_proof,_save_to_journal",
}
DEFINITIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef


def size(commit, entry):
    path, _, names = entry.partition(":")
    text = subprocess.check_output(["git", "show", f"{commit}:src/hypersum/{path}"], text=True)
    numbers, docstrings, lines = set(), set(), ["", *text.splitlines()]
    for node in (node for node in ast.walk(ast.parse(text)) if isinstance(node, DEFINITIONS)):
        if not names or node.name in names.split(","):
            numbers.update(range(node.lineno, node.end_lineno + 1))
        if ast.get_docstring(node):
            docstrings.update(range(node.body[0].lineno, node.body[0].end_lineno + 1))
    return sum(lines[number].strip()[:1] not in ("", "#") for number in numbers - docstrings)


if __name__ == "__main__":
    for commit, jobs in (OLD_RELEASE, BEFORE), (sys.argv[1] if sys.argv[1:] else LAST_FLAT, NOW):
        sizes = {job: sum(size(commit, entry) for entry in entries.split()) for job, entries in jobs.items()}
        print(commit, sizes, sum(sizes.values()))
