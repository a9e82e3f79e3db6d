// Forwards IPv4 packets between TUN devices, and delays or drops them by source, destination and service.
// Usage: router RULE_FILE NODE:DESCRIPTOR... Node N has the address 10.9.0.N. routed_network.py writes the rules.
#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { NODE_LIMIT = 32, API_PORT = 7500, OPENFLOW_PORT = 6653 };
enum service { PEER, API, OPENFLOW, SERVICE_COUNT };

struct rule {
  int32_t is_dropped, delay_us;
};

struct packet {
  struct packet *next;
  int64_t due_us;
  int size;
  char data[];
};

static struct queue {
  struct packet *head, *tail;
} queues[NODE_LIMIT][NODE_LIMIT];
static volatile struct rule (*rules)[NODE_LIMIT][SERVICE_COUNT];
static int descriptors[NODE_LIMIT];

static int64_t get_time_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000LL + now.tv_nsec / 1000;
}

// A failed write is a lost packet.
static void deliver_packet(int target, const void *data, int size) {
  if (write(descriptors[target], data, size) < 0) return;
}

static enum service get_service(const unsigned char *data) {
  int source_port = data[20] << 8 | data[21], target_port = data[22] << 8 | data[23];
  if (source_port == API_PORT || target_port == API_PORT) return API;
  return source_port == OPENFLOW_PORT || target_port == OPENFLOW_PORT ? OPENFLOW : PEER;
}

static void route_packet(int source, const unsigned char *data, int size, int64_t now_us) {
  int target = data[19];
  if (data[0] != 0x45 || data[16] != 10 || target >= NODE_LIMIT || !descriptors[target]) return;
  struct rule rule = rules[source][target][get_service(data)];
  if (rule.is_dropped) return;
  if (!rule.delay_us) {
    deliver_packet(target, data, size);
    return;
  }
  struct packet *packet = malloc(sizeof *packet + size);
  *packet = (struct packet){NULL, now_us + rule.delay_us, size};
  memcpy(packet->data, data, size);
  struct queue *queue = &queues[source][target];
  *(queue->head ? &queue->tail->next : &queue->head) = packet;
  queue->tail = packet;
}

// Returns the due time of the first packet that stays in the queue.
static int64_t deliver_due_packets(int source, int target, int64_t now_us) {
  struct queue *queue = &queues[source][target];
  while (queue->head && queue->head->due_us <= now_us) {
    struct packet *packet = queue->head;
    queue->head = packet->next;
    deliver_packet(target, packet->data, packet->size);
    free(packet);
  }
  return queue->head ? queue->head->due_us : INT64_MAX;
}

int main(int argc, char **argv) {
  rules = mmap(NULL, NODE_LIMIT * sizeof *rules, PROT_READ, MAP_SHARED, open(argv[1], O_RDONLY), 0);
  struct pollfd polls[NODE_LIMIT];
  int nodes[NODE_LIMIT], node_count = argc - 2;
  for (int i = 0; i < node_count; i++) {
    sscanf(argv[i + 2], "%d:%d", &nodes[i], &polls[i].fd);
    polls[i].events = POLLIN;
    descriptors[nodes[i]] = polls[i].fd;
  }
  static unsigned char buffer[65536];
  for (;;) {
    int64_t now_us = get_time_us(), wakeup_us = now_us + 100000;
    for (int i = 0; i < node_count; i++) {
      for (int j = 0; j < node_count; j++) {
        int64_t due_us = deliver_due_packets(nodes[i], nodes[j], now_us);
        if (due_us < wakeup_us) wakeup_us = due_us;
      }
    }
    // The extra 200 us batch the deliveries.
    ppoll(polls, node_count, &(struct timespec){0, (wakeup_us - now_us + 200) * 1000}, NULL);
    now_us = get_time_us();
    for (int i = 0; i < node_count; i++) {
      for (int count = 0; polls[i].revents && count < 64; count++) {
        int size = read(polls[i].fd, buffer, sizeof buffer);
        if (size <= 0) break;
        route_packet(nodes[i], buffer, size, now_us);
      }
    }
  }
}
