// Preloaded into the processes of a local audit: offsets the wall clock and delays the disk syncs of
// single processes. The file AUDIT_FAULT_TABLE holds one entry per pid; process_faults.py writes it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

struct entry {
  int64_t clock_offset_us, sync_delay_us;
  // While it is 1, no sync returns.
  int64_t is_disk_hung;
  // Set to 1 when the fault has affected a call.
  int64_t has_offset_clock, has_delayed_sync;
};

static volatile struct entry *faults;
static int (*read_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_table(void) {
  int file = open(getenv("AUDIT_FAULT_TABLE"), O_RDWR);
  struct entry *table = mmap(NULL, lseek(file, 0, SEEK_END), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (table == MAP_FAILED) abort();
  close(file);
  faults = table + getpid();
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  // The constructor of another library may run before map_table.
  if (!read_clock) return syscall(SYS_clock_gettime, clock, time);
  int result = read_clock(clock, time);
  int64_t offset_us = faults->clock_offset_us;
  if (clock == CLOCK_REALTIME && offset_us) {
    int64_t nanos = time->tv_sec * 1000000000 + time->tv_nsec + offset_us * 1000;
    *time = (struct timespec){nanos / 1000000000, nanos % 1000000000};
    faults->has_offset_clock = 1;
  }
  return result;
}

static int delay_sync(long system_call, int file) {
  int64_t delay_us = faults->sync_delay_us;
  if (delay_us) {
    struct timespec delay = {delay_us / 1000000, delay_us % 1000000 * 1000};
    while (nanosleep(&delay, &delay)) {}
    faults->has_delayed_sync = 1;
  }
  while (faults->is_disk_hung) usleep(10000);
  return syscall(system_call, file);
}

int fsync(int file) { return delay_sync(SYS_fsync, file); }

int fdatasync(int file) { return delay_sync(SYS_fdatasync, file); }
