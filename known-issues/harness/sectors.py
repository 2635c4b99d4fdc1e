"""Read errors, through a preloaded library. Needs cc."""
import os
import subprocess
from pathlib import Path

from harness.cluster import Node

BAD_SECTOR = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
/* The size of the file $BAD_INODE is the number of the inode that cannot be read. */
ssize_t pread64(int fd, void *into, size_t bytes, off64_t at) {
  struct stat file, bad, disk;
  if (!stat(getenv("BAD_INODE"), &bad) && !stat(getenv("BAD_DISK"), &disk) && !fstat(fd, &file)
      && file.st_dev == disk.st_dev && file.st_ino == bad.st_size) return errno = EIO, -1;
  return syscall(SYS_pread64, fd, into, bytes, at);
}
"""


def allow_bad_sector(node: Node) -> None:
    """Call it before the start that is to meet one."""
    library = node.cluster.folder / f"bad-{node.host}.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=BAD_SECTOR, text=True, check=True)
    node.prefix = ["env", f"LD_PRELOAD={library}", f"BAD_INODE={_switch(node)}", f"BAD_DISK={node.disk}"]


def spoil(node: Node, path: str) -> Path:
    """The present file of that name gives EIO to every read, until the file that this gives is deleted."""
    _switch(node).touch()
    os.truncate(_switch(node), (node.dir / path).stat().st_ino)
    return _switch(node)


def spoil_for_next_start(node: Node, path: str) -> Path:
    """The same for a stopped node. A link keeps any new file from getting the inode."""
    allow_bad_sector(node)
    os.link(node.dir / path, node.disk / "keeps-the-inode")
    node.log.write_text("")
    return spoil(node, path)


def _switch(node: Node) -> Path:
    return node.cluster.folder / f"bad-inode-{node.host}"
