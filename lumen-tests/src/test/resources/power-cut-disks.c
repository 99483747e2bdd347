/*
 * A FUSE file system of three disk images with volatile write caches, for use as loop devices.
 *
 * A write to /disk-N is durable only after the image's next fsync, which is how a loop device
 * flushes. Commands are written to /control:
 *
 *   cut PERCENT     Cuts the power of all disks at the next flush, so that writes are in flight.
 *                   Each unflushed sector survives with this probability. All later I/O fails.
 *   restore         Cuts the power if no flush has followed `cut`, and turns it on again.
 *   ignore-flushes  Makes flushes succeed without any effect.
 *
 * Build: cc -o power-cut-disks power-cut-disks.c -lfuse3
 * Run:   power-cut-disks -f -s MOUNT_POINT
 */
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fuse3/fuse.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { DISK_COUNT = 3, SECTOR_BYTES = 512, SECTOR_COUNT = 1 << 18 };

struct disk {
  char current[SECTOR_COUNT][SECTOR_BYTES];
  char durable[SECTOR_COUNT][SECTOR_BYTES];
  bool is_unflushed[SECTOR_COUNT];
};

static struct disk *disks;
static enum { POWER_ON, POWER_FAILING, POWER_OFF } power_state;
static int survival_percent;
static bool are_flushes_ignored;

static struct disk *find_disk(const char *path) {
  unsigned index;
  return sscanf(path, "/disk-%u", &index) == 1 && index < DISK_COUNT ? &disks[index] : NULL;
}

/* Makes each unflushed sector durable with a probability of kept_percent, and reverts the others. */
static void empty_cache(struct disk *disk, int kept_percent) {
  for (int sector = 0; sector < SECTOR_COUNT; sector++) {
    if (!disk->is_unflushed[sector]) {
      continue;
    }
    disk->is_unflushed[sector] = false;
    if (rand() % 100 < kept_percent) {
      memcpy(disk->durable[sector], disk->current[sector], SECTOR_BYTES);
    } else {
      memcpy(disk->current[sector], disk->durable[sector], SECTOR_BYTES);
    }
  }
}

static void cut_power_if_failing(void) {
  if (power_state == POWER_FAILING) {
    power_state = POWER_OFF;
    for (int index = 0; index < DISK_COUNT; index++) {
      empty_cache(&disks[index], survival_percent);
    }
  }
}

static int run_command(const char *text, size_t byte_count) {
  char command[32];
  snprintf(command, sizeof command, "%.*s", (int)byte_count, text);
  if (sscanf(command, "cut %d", &survival_percent) == 1) {
    power_state = POWER_FAILING;
  } else if (strcmp(command, "restore") == 0) {
    cut_power_if_failing();
    power_state = POWER_ON;
  } else if (strcmp(command, "ignore-flushes") == 0) {
    are_flushes_ignored = true;
  } else {
    return -EINVAL;
  }
  return (int)byte_count;
}

static int get_attributes(const char *path, struct stat *status, struct fuse_file_info *file) {
  (void)file;
  if (strcmp(path, "/") == 0) {
    *status = (struct stat){.st_mode = S_IFDIR | 0700, .st_nlink = 2};
  } else if (find_disk(path) || strcmp(path, "/control") == 0) {
    off_t size = find_disk(path) ? sizeof disks->current : 0;
    *status = (struct stat){.st_mode = S_IFREG | 0600, .st_nlink = 1, .st_size = size};
  } else {
    return -ENOENT;
  }
  return 0;
}

static bool is_accessible(const struct disk *disk, size_t byte_count, off_t offset) {
  return disk && power_state != POWER_OFF && offset + byte_count <= sizeof disk->current;
}

static int read_file(const char *path, char *buffer, size_t byte_count, off_t offset,
                     struct fuse_file_info *file) {
  (void)file;
  struct disk *disk = find_disk(path);
  if (!is_accessible(disk, byte_count, offset)) {
    return -EIO;
  }
  memcpy(buffer, (char *)disk->current + offset, byte_count);
  return (int)byte_count;
}

static int write_file(const char *path, const char *buffer, size_t byte_count, off_t offset,
                      struct fuse_file_info *file) {
  (void)file;
  struct disk *disk = find_disk(path);
  if (!disk) {
    return run_command(buffer, byte_count);
  } else if (!is_accessible(disk, byte_count, offset)) {
    return -EIO;
  }
  memcpy((char *)disk->current + offset, buffer, byte_count);
  for (size_t sector = offset / SECTOR_BYTES; sector * SECTOR_BYTES < offset + byte_count; sector++) {
    disk->is_unflushed[sector] = true;
  }
  return (int)byte_count;
}

static int flush_disk(const char *path, int is_data_only, struct fuse_file_info *file) {
  (void)is_data_only;
  (void)file;
  cut_power_if_failing();
  struct disk *disk = find_disk(path);
  if (!is_accessible(disk, 0, 0)) {
    return -EIO;
  } else if (!are_flushes_ignored) {
    empty_cache(disk, 100);
  }
  return 0;
}

int main(int argument_count, char **arguments) {
  static const struct fuse_operations operations = {
      .getattr = get_attributes, .read = read_file, .write = write_file, .fsync = flush_disk};
  disks = calloc(DISK_COUNT, sizeof *disks);
  if (!disks) {
    perror("Cannot allocate the disk images");
    return 1;
  }
  return fuse_main(argument_count, arguments, &operations, NULL);
}
