"""A data directory on its own ext4 image, which can lose its unsynced writes. Needs root."""

import shutil
import subprocess
from pathlib import Path

# Without these, ext4 commits every 5 s, and flushes a file that is renamed without fsync.
MOUNT_OPTIONS = "loop,commit=600,noauto_da_alloc"


class DiskImage:
    def __init__(self, path: Path, mount_point: Path, size_bytes: int) -> None:
        self.path, self.mount_point = path, mount_point
        with path.open("xb") as file:
            file.truncate(size_bytes)
        subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", path], check=True)
        mount_point.mkdir()
        self.mount_image()
        (mount_point / "lost+found").rmdir()
        mount_point.chmod(0o700)

    def mount_image(self) -> None:
        subprocess.run(["mount", "-o", MOUNT_OPTIONS, self.path, self.mount_point], check=True)

    def unmount_image(self) -> None:
        # Lazily, because another thread may be searching the files.
        subprocess.run(["umount", "--lazy", self.mount_point], check=True)

    def sync_writes(self) -> None:
        subprocess.run(["sync", "--file-system", self.mount_point], check=True)

    def drop_unsynced_writes(self) -> None:
        """Mount a copy of the image, which has only what the file system has written to its device."""
        copy_path, modified_at_ns = self.path.with_suffix(".copy"), None
        # A copy that overlaps a background writeback is no state that the device ever had.
        while modified_at_ns != (modified_at_ns := self.path.stat().st_mtime_ns):
            subprocess.run(["cp", "--sparse=always", self.path, copy_path], check=True)
        self.unmount_image()
        copy_path.replace(self.path)
        self.mount_image()

    def extract_files(self) -> None:
        """Replace the image with an ordinary directory of its files."""
        directory = shutil.copytree(self.mount_point, self.path.with_suffix(".files"))
        self.unmount_image()
        directory.replace(self.mount_point)
        self.path.unlink()
