// Hands every packet that is routed to the device `far` back to the kernel 1 ms later.
// It stands in for netem, which some kernels lack.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { SLOTS = 8192, DELAY_NS = 1000000 };
static struct { long due_ns, length; char bytes[9100]; } queue[SLOTS];

static long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000L + now.tv_nsec;
}

int main(void) {
    struct ifreq request = {.ifr_name = "far", .ifr_flags = IFF_TUN | IFF_NO_PI};
    struct pollfd tun = {open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
    if (ioctl(tun.fd, TUNSETIFF, &request) < 0) return 1;
    for (long first = 0, end = 0;;) {
        for (; first < end && queue[first % SLOTS].due_ns <= now_ns(); first++)
            if (write(tun.fd, queue[first % SLOTS].bytes, queue[first % SLOTS].length) < 0) break;
        long length = end - first < SLOTS ? read(tun.fd, queue[end % SLOTS].bytes, 9100) : 0;
        if (length > 0) {
            queue[end % SLOTS].length = length;
            queue[end++ % SLOTS].due_ns = now_ns() + DELAY_NS;
            continue;
        }
        long left_ns = first < end ? queue[first % SLOTS].due_ns - now_ns() : DELAY_NS;
        if (left_ns > 0) ppoll(&tun, 1, &(struct timespec){0, left_ns}, 0);
    }
}
