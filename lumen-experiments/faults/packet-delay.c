/*
 * Usage: packet-delay DELAY_MICROS INTERFACE_COUNT
 * An IPv4 switch with a constant one-way delay, for kernels without netem. It creates the TUN
 * interfaces delay1, delay2, ..., and delivers each packet to the interface whose number is the
 * last byte of the destination address. An interface may be moved to another network namespace.
 */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MAX_INTERFACE_COUNT = 254, QUEUE_LENGTH = 1024, DESTINATION_BYTE_OFFSET = 19 };

struct packet {
  int64_t due_nanos;
  ssize_t byte_count;
  unsigned char bytes[1 << 16];
};

static int descriptors[MAX_INTERFACE_COUNT + 1];
static int interface_count;
static int64_t delay_nanos;

static int64_t get_nanos(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000LL + now.tv_nsec;
}

/* A failed write is a lost packet, as on an interface that is down. */
static void deliver_packet(const struct packet *packet) {
  int number = packet->bytes[DESTINATION_BYTE_OFFSET];
  if (packet->bytes[0] >> 4 == 4 && number >= 1 && number <= interface_count) {
    (void)!write(descriptors[number], packet->bytes, (size_t)packet->byte_count);
  }
}

static void *forward_packets(void *source) {
  struct pollfd input = {.fd = *(int *)source};
  struct packet *queue = calloc(QUEUE_LENGTH, sizeof *queue);
  for (uint64_t head = 0, tail = 0;;) {
    struct packet *received = &queue[tail % QUEUE_LENGTH];
    input.events = tail - head < QUEUE_LENGTH ? POLLIN : 0;
    if (input.events && (received->byte_count = read(input.fd, received->bytes, sizeof received->bytes)) > 0) {
      received->due_nanos = get_nanos() + delay_nanos;
      tail++;
      continue;
    }
    struct timespec timeout = {.tv_nsec = queue[head % QUEUE_LENGTH].due_nanos - get_nanos()};
    if (head < tail && timeout.tv_nsec <= 0) {
      deliver_packet(&queue[head++ % QUEUE_LENGTH]);
    } else {
      ppoll(&input, 1, head < tail ? &timeout : NULL, NULL);
    }
  }
  return NULL;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 3 || (delay_nanos = 1000 * atoll(arguments[1])) >= 1000000000 ||
      (interface_count = atoi(arguments[2])) > MAX_INTERFACE_COUNT) {
    errx(2, "usage: packet-delay DELAY_MICROS INTERFACE_COUNT; the limits are 999999 and %d", MAX_INTERFACE_COUNT);
  }
  for (int number = 1; number <= interface_count; number++) {
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    snprintf(request.ifr_name, IFNAMSIZ, "delay%d", number);
    descriptors[number] = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (ioctl(descriptors[number], TUNSETIFF, &request) != 0) {
      err(1, "cannot create interface %s", request.ifr_name);
    }
    pthread_t thread;
    pthread_create(&thread, NULL, forward_packets, &descriptors[number]);
  }
  pause();
}
