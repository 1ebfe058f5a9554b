"""A backup's file as the plain records that tests make and compare."""

from hypersum.deploy import backups
from hypersum.plan.changes import Changes, in_turn
from hypersum.protocol import api


def write_backup(path, entries, authority):
    backups.write(path, [api.BackupPart(entries, is_last=True)], authority)


def read_backup(path, authority):
    return in_turn(Changes(part.puts, part.deletes) for part in backups.read(path, authority)).puts
