"""What may happen to a day or a file after `--remove-sent`."""

from hypersum.protocol import api


def delete_day(tap):
    tap.link.publish(tap.day)
    tap.link.call(api.Delete(tap.day), busy_s=30)


def append_after_removal(path, data, noted):
    """As `rsync --append` does, if the file was that long when it looked."""
    with path.open("wb") as file:
        file.seek(noted)
        file.write(data[noted:])
