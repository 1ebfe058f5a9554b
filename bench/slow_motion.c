/* Preloaded by slow_motion.py. It slows a process's clocks, and charges CPU for its network's bytes.
 *
 * SLOW_MOTION is "factor monotonic_ns realtime_ns sent_ns received_ns": how many times slower the clocks run,
 * their readings when that began, and what a byte costs each way. A thread of its own spends that, as a
 * tunnel's process would. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ({ static __typeof__(name) *found; found = found ?: dlsym(RTLD_NEXT, #name); })
#define SECOND 1000000000L
#define LEAST_BYTES 2048
#define BATCH_NS 250000
#define MOST_OWED_NS 2000000

static long factor = 1, began[2], owed_ns;
static double sent_ns, received_ns;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t has_work = PTHREAD_COND_INITIALIZER, has_room = PTHREAD_COND_INITIALIZER;
static pid_t tunnel_of;

__attribute__((constructor)) static void start(void) {
    sscanf(getenv("SLOW_MOTION") ?: "", "%ld %ld %ld %lf %lf", &factor, began, began + 1, &sent_ns, &received_ns);
}

static long ns_of(const struct timespec *t) { return t->tv_sec * SECOND + t->tv_nsec; }
static struct timespec time_of(long ns) { return (struct timespec){ns / SECOND, ns % SECOND}; }
static long began_of(clockid_t clock) { return began[clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE]; }
static int stretched(int ms) { return ms > 0 && ms < 100000000 ? ms * factor : ms; }

static struct timespec real_time(clockid_t clock, const struct timespec *t) {
    long ahead = ns_of(t) - began_of(clock);
    return time_of(began_of(clock) + (ahead < 1000000 * SECOND ? ahead * factor : ahead));
}

int clock_gettime(clockid_t clock, struct timespec *t) {
    int result = REAL(clock_gettime)(clock, t);
    if (clock >= 0 && clock != CLOCK_PROCESS_CPUTIME_ID && clock != CLOCK_THREAD_CPUTIME_ID)
        *t = time_of(began_of(clock) + (ns_of(t) - began_of(clock)) / factor);
    return result;
}

int clock_nanosleep(clockid_t clock, int flags, const struct timespec *t, struct timespec *left) {
    struct timespec real = flags & TIMER_ABSTIME ? real_time(clock, t) : time_of(ns_of(t) * factor);
    return REAL(clock_nanosleep)(clock, flags, &real, left);
}

int sem_clockwait(sem_t *semaphore, clockid_t clock, const struct timespec *t) {
    struct timespec real = real_time(clock, t);
    return REAL(sem_clockwait)(semaphore, clock, &real);
}

/* The interpreter's lock, whose condition goes by the monotonic clock. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *t) {
    struct timespec real = real_time(ns_of(t) > began[1] ? CLOCK_REALTIME : CLOCK_MONOTONIC, t);
    return REAL(pthread_cond_timedwait)(condition, mutex, &real);
}

int poll(struct pollfd *files, nfds_t count, int ms) { return REAL(poll)(files, count, stretched(ms)); }

int epoll_pwait(int file, struct epoll_event *events, int most, int ms, const sigset_t *mask) {
    return REAL(epoll_pwait)(file, events, most, stretched(ms), mask);
}

static long thread_ns(void) {
    struct timespec t;
    REAL(clock_gettime)(CLOCK_THREAD_CPUTIME_ID, &t);
    return ns_of(&t);
}

static void *tunnel(void *unused) {
    pthread_setname_np(pthread_self(), "tunnel");
    for (long until = thread_ns();;) {
        pthread_mutex_lock(&lock);
        while (owed_ns < BATCH_NS) pthread_cond_wait(&has_work, &lock);
        owed_ns -= BATCH_NS;
        pthread_cond_broadcast(&has_room);
        pthread_mutex_unlock(&lock);
        for (until += BATCH_NS; thread_ns() < until;)
            for (volatile int spin = 0; spin < 5000; spin++) continue;
    }
    return unused;
}

static ssize_t charged(int file, ssize_t size, double ns) {
    int domain = 0, error = errno;
    socklen_t length = sizeof domain;
    if (size >= LEAST_BYTES && ns && !getsockopt(file, SOL_SOCKET, SO_DOMAIN, &domain, &length) && domain == AF_INET) {
        pthread_mutex_lock(&lock);
        if (!tunnel_of) {
            pthread_t thread;
            tunnel_of = getpid();
            pthread_create(&thread, NULL, tunnel, NULL);
        }
        if ((owed_ns += size * ns) >= BATCH_NS) pthread_cond_signal(&has_work);
        while (owed_ns > MOST_OWED_NS) pthread_cond_wait(&has_room, &lock);
        pthread_mutex_unlock(&lock);
    }
    errno = error;
    return size;
}

ssize_t read(int file, void *to, size_t size) { return charged(file, REAL(read)(file, to, size), received_ns); }
ssize_t write(int file, const void *from, size_t size) { return charged(file, REAL(write)(file, from, size), sent_ns); }

ssize_t send(int file, const void *from, size_t size, int flags) {
    return charged(file, REAL(send)(file, from, size, flags), sent_ns);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
    return charged(file, REAL(writev)(file, parts, count), sent_ns);
}
