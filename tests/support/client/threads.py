"""A tap's files that grow together, and whose appends go to a real cluster in bundles."""

from collections import Counter

from hypersum.client.cluster import Cluster
from hypersum.periods import start_s
from hypersum.protocol.uploads import Bundled
from hypersum.tap.appends import Chain
from hypersum.tap.disk.writers import Past
from tests.support.client.live import Capture


class Threads:
    def __init__(self, cluster, folder, day, count):
        self.link, self.files = Cluster(cluster.client_file), []
        for at in range(count):
            (path := folder / f"{at}.pcap").touch()
            self.files.append((path, Capture(start_s(day) + 1000 * at, 700), Chain(path, Past.GROWING)))

    def __enter__(self):
        return self

    def __exit__(self, *error):
        for *_, chain in self.files:
            chain.close()
        self.link.__exit__(*error)

    def send(self, packets, first=0):
        """Let the files from the `first` on grow to so many packets, and return their appends' bytes."""
        files = self.files[first:]
        for path, capture, _ in files:
            path.write_bytes(capture.data(packets))
        appends = [chain.cut(closed=True) for *_, chain in files]
        named = [
            Bundled(path.name, one.body, one.parent) for (path, *_), one in zip(files, appends, strict=True)
        ]
        acks = self.link.upload_appends("east", named, 60)
        for (*_, chain), append, one, ack in zip(files, appends, named, acks, strict=True):
            chain.advance(append, ack or self.link.upload("east", one.name, one.data, parent=one.parent))
        return [bytes(one.body) for one in appends]

    def cells(self, packets):
        return sum((Counter(capture.cells(packets)) for _, capture, _ in self.files), Counter())
