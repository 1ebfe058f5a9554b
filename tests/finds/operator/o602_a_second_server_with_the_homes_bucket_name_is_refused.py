"""O602: a second archive takes no copies if its URL is the home's, though it is on another S3 server.

It needs `minio`. In the control, the prefixes differ.
"""

import os
import subprocess

from lib import CLEANUP, CONTROL, Site, capture, free_ports, need, run, said, until

KEY, SECRET = "tester", "testertester"


def use_new_server(site, folder, port):
    (folder / "data" / "traffic").mkdir(parents=True)
    env = {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET}
    env |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    words = ["minio", "server", folder / "data", "--address", f"127.0.0.1:{port}", "--certs-dir", folder]
    server = subprocess.Popen(words, env=os.environ | env, stderr=subprocess.DEVNULL)
    CLEANUP.callback(server.wait)
    CLEANUP.callback(server.kill)
    os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{port}"
    is_up = until(lambda: "no archived day" in site("days", store="s3://traffic/site1").stderr, 180)
    need(is_up, "minio did not start")


def case(folder):
    os.environ.update(AWS_ACCESS_KEY_ID=KEY, AWS_SECRET_ACCESS_KEY=SECRET)
    site = Site(folder)
    site.publish(capture(folder / "east" / "1.pcap"))
    near, far = free_ports(2)
    use_new_server(site, folder / "near", near)
    site.ok("archive", "all", "--to", "s3://traffic/site1")
    use_new_server(site, folder / "far", far)
    done = site("archive", "all", "--to", "s3://traffic/other" if CONTROL else "s3://traffic/site1")
    return done.returncode, "a copy on the second server", said(done)


run(case)
