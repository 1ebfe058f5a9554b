#!/bin/sh
# Put the distribution's etcd at FOLDER/etcd, without root. apt checks signatures as usual, but keeps
# its lists in FOLDER, so the system is untouched.
set -eu
mkdir -p "$1"
cd "$1"
[ ! -x etcd ] || exit 0
if ! command -v apt-get >/dev/null; then
    echo "The tests need etcd 3.4.21 or newer, and there is no apt here to fetch it. Put it on PATH." >&2
    exit 1
fi
work=$(mktemp -d "$PWD/apt.XXXXXX")
trap 'rm -rf "$work"' EXIT
cd "$work"
mkdir -p lists/partial cache
apt() {
    apt-get -qq -o "Dir::State::lists=$work/lists" -o "Dir::Cache=$work/cache" \
        -o "APT::Sandbox::User=$(id -un)" "$@"
}
apt update || true  # One broken source needn't stop the download from another.
apt download etcd-server
dpkg-deb -x etcd-server_*.deb .
mv usr/bin/etcd ..
