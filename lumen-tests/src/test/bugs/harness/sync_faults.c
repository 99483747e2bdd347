// Preloaded into a node. A fault is active while its file exists in SYNC_FAULT_DIRECTORY.
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_fault_active(const char *name) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s", getenv("SYNC_FAULT_DIRECTORY"), name);
  return access(path, F_OK) == 0;
}

static void wait_for_disk(void) {
  while (is_fault_active("hang")) usleep(20000);
}

int fsync(int descriptor) {
  wait_for_disk();
  return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  if (is_fault_active("failure")) {
    errno = EIO;
    return -1;
  }
  wait_for_disk();
  return syscall(SYS_fdatasync, descriptor);
}
