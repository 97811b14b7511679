// Preloaded, it makes each sync take a second longer while the file $SLOW_WHILE exists.
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int after_a_pause(long call, int file) {
    if (access(getenv("SLOW_WHILE"), F_OK) == 0) sleep(1);
    return syscall(call, file);
}

int fsync(int file) { return after_a_pause(SYS_fsync, file); }
int fdatasync(int file) { return after_a_pause(SYS_fdatasync, file); }
