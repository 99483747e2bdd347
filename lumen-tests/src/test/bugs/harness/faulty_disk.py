"""A disk whose sectors fail."""

import ctypes
import errno
import fcntl
import mmap
import os
import struct

from harness.checks import UnsupportedError
from harness.records import KIB


class FaultyDisk:
    """Serves a disk image through FUSE. Reads or writes of a chosen byte range fail with EIO."""

    BLOCK_BYTES = 4096
    READ_OPCODE, WRITE_OPCODE = 15, 16

    def __init__(self):
        self.shared_fault = mmap.mmap(-1, 24)
        self.clear_fault()

    def set_fault(self, opcode, start_offset, end_offset):
        struct.pack_into("3q", self.shared_fault, 0, opcode, start_offset, end_offset)

    def clear_fault(self):
        self.set_fault(0, 0, 0)

    def has_fault(self, opcode, offset, length):
        """Returns whether the request must fail."""
        fault_opcode, start_offset, end_offset = struct.unpack("3q", self.shared_fault)
        return opcode == fault_opcode and offset < end_offset and offset + length > start_offset

    def fail_file_writes(self, path):
        """Makes the writes to the blocks of a contiguous file fail."""
        start_offset = self.find_device_offset(path)
        self.set_fault(self.WRITE_OPCODE, start_offset, start_offset + os.path.getsize(path))

    def find_device_offset(self, path):
        """Returns the offset in the image of the file's first block."""
        fiemap_request = 0xC020660B
        query = struct.pack("QQIIII56x", 0, self.BLOCK_BYTES, 0, 0, 1, 0)
        with open(path, "rb") as data_file:
            return struct.unpack_from("Q", fcntl.ioctl(data_file, fiemap_request, query), 40)[0]

    def mount_image(self, image_path):
        """Mounts the faulty view on the image's own path. A child process serves it."""
        image_descriptor = os.open(image_path, os.O_RDWR)
        try:
            fuse_descriptor = os.open("/dev/fuse", os.O_RDWR)
        except OSError as error:
            raise UnsupportedError(f"cannot open /dev/fuse: {error}") from error
        options = b"fd=%d,rootmode=100600,user_id=0,group_id=0" % fuse_descriptor
        libc = ctypes.CDLL(None, use_errno=True)
        if libc.mount(b"faulty-disk", bytes(image_path), b"fuse", 0, options) != 0:
            raise UnsupportedError(f"the FUSE mount failed: errno={ctypes.get_errno()}")
        if os.fork() == 0:
            try:
                while True:
                    self.serve_request(fuse_descriptor, image_descriptor)
            finally:
                os._exit(0)
        os.close(fuse_descriptor)
        os.close(image_descriptor)

    def serve_request(self, fuse_descriptor, image_descriptor):
        request = os.read(fuse_descriptor, 256 * KIB)
        opcode, request_id = struct.unpack_from("<IQ", request, 4)
        error, reply = 0, b""
        if opcode == 26:  # INIT: protocol 7.31 with writes of up to 128 KiB
            reply = struct.pack("IIIIHHI40x", 7, 31, 0, 1 << 5, 16, 12, 128 * KIB)
        elif opcode == 3:  # GETATTR
            size_bytes = os.fstat(image_descriptor).st_size
            reply = struct.pack("QII3Q36xII20x", 3600, 0, 0, 1, size_bytes, size_bytes // 512, 0o100600, 1)
        elif opcode == 14:  # OPEN, with direct I/O
            reply = struct.pack("QII", 0, 1, 0)
        elif opcode in (self.READ_OPCODE, self.WRITE_OPCODE):
            offset, length = struct.unpack_from("QI", request, 48)
            if self.has_fault(opcode, offset, length):
                error = errno.EIO
            elif opcode == self.WRITE_OPCODE:
                reply = struct.pack("II", os.pwrite(image_descriptor, request[80:], offset), 0)
            else:
                reply = os.pread(image_descriptor, length, offset)
        elif opcode in (2, 36, 42):  # FORGET, INTERRUPT and BATCH_FORGET have no reply.
            return
        elif opcode not in (18, 20, 25):  # RELEASE, FSYNC and FLUSH succeed.
            error = errno.ENOSYS
        os.write(fuse_descriptor, struct.pack("IiQ", 16 + len(reply), -error, request_id) + reply)
