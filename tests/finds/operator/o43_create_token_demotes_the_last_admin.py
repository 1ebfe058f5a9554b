"""O43: `create-token` changes a token's role, even the last admin's, and gives one secret two names.

Needs etcd. A script makes two tokens with one secret, and revokes one. It then repeats the admin's name and
secret with the role `read`. With --control each call has a secret of its own.
"""

import tomllib

from lib import CONTROL, Site, main, say


def case(root):
    site = Site(root, 3).up()
    text, client = site.client.read_text(), root / "ana.toml"
    admin, secret = tomllib.loads(text)["token"], "a" * 64
    client.write_text(text.replace(admin, secret))
    site.call("create-token", {"name": "ana", "secret": secret, "grants": "read"})
    site.call("create-token", {"name": "bob", "secret": "b" * 64 if CONTROL else secret, "grants": "read"})
    site.must("token", "revoke", "ana")
    valid = not site.run("days", store=client).returncode
    site.call("create-token", {"name": "admin", "secret": "c" * 64 if CONTROL else admin, "grants": "read"})
    listed = site.run("token", "list")
    say("token list:", listed.returncode, listed.stderr.strip())
    return valid or listed.returncode, (
        f"expected both calls refused; the revoked secret is {'valid' if valid else 'refused'}, "
        f"and {'no' if listed.returncode else 'an'} admin is left"
    )


main(case)
