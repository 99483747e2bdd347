/*
 * An LD_PRELOAD library that delays or fails fdatasync, which the log writer calls for each commit.
 *
 * The control file is $FSYNC_FAULT_DIRECTORY/PID. While it exists, it holds either a delay in
 * milliseconds or -1, which fails the call with EIO. Deleting it ends a delay at once.
 *
 * Build: cc -shared -fPIC -o fsync-fault.so fsync-fault.c
 */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { POLL_MILLIS = 10 };

static long read_delay_millis(void) {
  const char *directory = getenv("FSYNC_FAULT_DIRECTORY");
  char path[PATH_MAX];
  long delay_millis = 0;
  snprintf(path, sizeof path, "%s/%d", directory ? directory : "/nonexistent", getpid());
  FILE *file = fopen(path, "re");
  if (file) {
    if (fscanf(file, "%ld", &delay_millis) != 1) {
      delay_millis = 0;
    }
    fclose(file);
  }
  return delay_millis;
}

int fdatasync(int descriptor) {
  long delay_millis = read_delay_millis();
  for (long waited_millis = 0; waited_millis < delay_millis; waited_millis += POLL_MILLIS) {
    usleep(POLL_MILLIS * 1000);
    delay_millis = read_delay_millis();
  }
  if (delay_millis < 0) {
    errno = EIO;
    return -1;
  }
  return (int)syscall(SYS_fdatasync, descriptor);
}
