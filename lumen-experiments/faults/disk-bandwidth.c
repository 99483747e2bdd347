/*
 * An LD_PRELOAD library that limits the bandwidth of direct writes, which the commit log uses.
 * While $DISK_BANDWIDTH_DIRECTORY/PID exists, it holds that process's limit in MB/s.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int descriptor, const void *buffer, size_t byte_count, off64_t offset) {
  char path[PATH_MAX];
  double megabytes_per_second;
  snprintf(path, sizeof path, "%s/%d", getenv("DISK_BANDWIDTH_DIRECTORY"), getpid());
  FILE *file = fcntl(descriptor, F_GETFL) & O_DIRECT ? fopen(path, "re") : NULL;
  if (file) {
    if (fscanf(file, "%lf", &megabytes_per_second) == 1) {
      usleep((useconds_t)((double)byte_count / megabytes_per_second));
    }
    fclose(file);
  }
  return syscall(SYS_pwrite64, descriptor, buffer, byte_count, offset);
}

ssize_t pwrite(int descriptor, const void *buffer, size_t byte_count, off_t offset) {
  return pwrite64(descriptor, buffer, byte_count, offset);
}
