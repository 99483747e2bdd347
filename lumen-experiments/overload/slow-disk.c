/*
 * An LD_PRELOAD library that gives the commit log a disk with a small, stable capacity.
 *
 * While the file DATA_DIRECTORY.disk holds a rate in MB/s, each write to a segment in that directory
 * first waits for 1 ms plus the time that its bytes take at that rate.
 *
 * Build: cc -shared -fPIC -o slow-disk.so slow-disk.c
 */
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { LATENCY_MICROS = 1000 };

/* Returns 0 if the descriptor is no segment, or its disk has no limit. */
static double read_megabytes_per_second(int descriptor) {
  char link_path[32];
  char path[PATH_MAX] = "";
  double rate = 0;
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  char *name = readlink(link_path, path, sizeof path - 1) > 0 ? strstr(path, "/segment-") : NULL;
  if (name) {
    strcpy(name, ".disk");
    FILE *file = fopen(path, "re");
    if (file) {
      rate = fscanf(file, "%lf", &rate) == 1 ? rate : 0;
      fclose(file);
    }
  }
  return rate;
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t byte_count, off64_t offset) {
  double rate = read_megabytes_per_second(descriptor);
  if (rate > 0) {
    usleep(LATENCY_MICROS + byte_count / rate);
  }
  return syscall(SYS_pwrite64, descriptor, buffer, byte_count, offset);
}
