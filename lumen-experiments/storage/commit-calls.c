/*
 * Compares system calls for one durable direct write of 8 KiB. The variants alternate, so that all
 * see the same interference. See journal/measurements/storage-small-commits.md.
 *
 * Usage: cc -O2 -o commit-calls commit-calls.c && ./commit-calls DIRECTORY
 */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { COMMIT_BYTES = 8192, COMMIT_COUNT = 4096, FILE_BYTES = COMMIT_BYTES * COMMIT_COUNT };
enum { PREWRITTEN = 1, DSYNC = 2, VARIANT_COUNT = 4 };

static long latency_nanos[VARIANT_COUNT][COMMIT_COUNT];

static long get_nanos(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

static long get_sleep_count(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_nvcsw;
}

static int compare_longs(const void *left, const void *right) {
  long difference = *(const long *)left - *(const long *)right;
  return (difference > 0) - (difference < 0);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 2) {
    errx(2, "usage: commit-calls DIRECTORY");
  }
  char *data = memset(aligned_alloc(4096, FILE_BYTES), 1, FILE_BYTES);
  int descriptors[VARIANT_COUNT];
  long cpu_nanos[VARIANT_COUNT] = {0};
  long sleep_counts[VARIANT_COUNT] = {0};
  for (int variant = 0; variant < VARIANT_COUNT; variant++) {
    char path[4096];
    snprintf(path, sizeof path, "%s/variant-%d", arguments[1], variant);
    int flags = O_CREAT | O_EXCL | O_WRONLY | O_DIRECT | (variant & DSYNC ? O_DSYNC : 0);
    int descriptor = descriptors[variant] = open(path, flags, 0600);
    if (descriptor < 0 || fallocate(descriptor, 0, 0, FILE_BYTES) ||
        (variant & PREWRITTEN && pwrite(descriptor, data, FILE_BYTES, 0) != FILE_BYTES) ||
        fsync(descriptor)) {
      err(1, "cannot prepare %s", path);
    }
  }
  for (long index = 0; index < COMMIT_COUNT; index++) {
    for (int variant = 0; variant < VARIANT_COUNT; variant++) {
      int descriptor = descriptors[variant];
      sleep_counts[variant] -= get_sleep_count();
      cpu_nanos[variant] -= get_nanos(CLOCK_THREAD_CPUTIME_ID);
      long start_nanos = get_nanos(CLOCK_MONOTONIC);
      if (pwrite(descriptor, data, COMMIT_BYTES, index * COMMIT_BYTES) != COMMIT_BYTES ||
          (!(variant & DSYNC) && fdatasync(descriptor))) {
        err(1, "commit failed");
      }
      latency_nanos[variant][index] = get_nanos(CLOCK_MONOTONIC) - start_nanos;
      cpu_nanos[variant] += get_nanos(CLOCK_THREAD_CPUTIME_ID);
      sleep_counts[variant] += get_sleep_count();
    }
  }
  for (int variant = 0; variant < VARIANT_COUNT; variant++) {
    qsort(latency_nanos[variant], COMMIT_COUNT, sizeof(long), compare_longs);
    printf("%-10s %-9s p50 %ld us, CPU %ld us, %.1f sleeps\n",
           variant & PREWRITTEN ? "prewritten" : "fallocated",
           variant & DSYNC ? "O_DSYNC" : "fdatasync",
           latency_nanos[variant][COMMIT_COUNT / 2] / 1000,
           cpu_nanos[variant] / COMMIT_COUNT / 1000, (double)sleep_counts[variant] / COMMIT_COUNT);
  }
  return 0;
}
