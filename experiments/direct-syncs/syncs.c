// Times synced appends of 1,000 bytes to three zeroed files at once, in the current folder,
// through the page cache and around it.  cc -O2 syncs.c -lpthread && ./a.out
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { WRITERS = 3, APPENDS = 1500, BYTES = 1000, BLOCK = 4096, ZEROED = 4 << 20 };

static int flags;
static long times_us[WRITERS * APPENDS];
static pthread_barrier_t ready;

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void *append(void *argument) {
    long writer = (long)argument;
    char name[32], *buffer = memset(aligned_alloc(BLOCK, ZEROED), 0, ZEROED);
    sprintf(name, "syncs-%ld", writer);
    int file = open(name, O_CREAT | O_TRUNC | O_WRONLY | flags, 0644);
    assert(write(file, buffer, ZEROED) == ZEROED && fdatasync(file) == 0);
    memset(buffer, 1, 2 * BLOCK);
    pthread_barrier_wait(&ready);
    for (long index = 0; index < APPENDS; index++) {
        long began_us = now_us(), start = index * BYTES, end = start + BYTES;
        if (flags & O_DIRECT) {
            start -= start % BLOCK;
            end += (BLOCK - end % BLOCK) % BLOCK;
        }
        assert(pwrite(file, buffer, end - start, start) == end - start);
        assert(flags & O_DSYNC || fdatasync(file) == 0);
        times_us[writer * APPENDS + index] = now_us() - began_us;
    }
    close(file);
    unlink(name);
    free(buffer);
    return NULL;
}

static int ascending(const void *a, const void *b) { return *(long *)a - *(long *)b; }

int main(void) {
    const char *names[] = {"page cache", "O_DIRECT", "O_DIRECT, O_DSYNC"};
    const int ways[] = {0, O_DIRECT, O_DIRECT | O_DSYNC}, count = WRITERS * APPENDS;
    pthread_barrier_init(&ready, NULL, WRITERS);
    for (int way = 0; way < 3; way++) {
        pthread_t threads[WRITERS];
        flags = ways[way];
        for (long it = 0; it < WRITERS; it++) pthread_create(&threads[it], NULL, append, (void *)it);
        for (long it = 0; it < WRITERS; it++) pthread_join(threads[it], NULL);
        qsort(times_us, count, sizeof *times_us, ascending);
        printf("%s: p50 %ld us, p99 %ld us\n", names[way], times_us[count / 2], times_us[count * 99 / 100]);
    }
}
