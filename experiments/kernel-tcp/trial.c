// The design that we did not take: kernel TCP, with every outgoing packet held in NFQUEUE so that its
// ACK can wait for a commit, and moved with TCP_REPAIR. The gate here lets packets go at once, so the
// figures are that design's best case. They match `measure_75_connections` in crates/wire/tests/kernel.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <errno.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#include <libnetfilter_queue/libnetfilter_queue.h>
#include <linux/netfilter.h>
#include <linux/sockios.h>

#define CHECK(call) do { if ((call) < 0) err(1, #call); } while (0)
enum { PEERS = 75, PERIOD = 251, STEP = 65536, QUEUE = 8 << 20 };

static unsigned char pattern[QUEUE + PERIOD];
static struct sockaddr_in service = {.sin_family = AF_INET};
static struct nfq_handle *gate;
static int outage;

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static void set(int fd, int option, int value) {
    CHECK(setsockopt(fd, IPPROTO_TCP, option, &value, sizeof value));
}

// A peer reads until the end, and checks every byte.
static void *peer(void *unused) {
    unsigned char buffer[STEP];
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(connect(fd, (struct sockaddr *)&service, sizeof service));
    for (long at = 0, got; (got = read(fd, buffer, STEP)) > 0; at += got)
        if (memcmp(buffer, pattern + at % PERIOD, got)) errx(1, "a wrong byte after %ld", at);
    close(fd);
    return unused;
}

static int judge(struct nfq_q_handle *queue, struct nfgenmsg *m, struct nfq_data *packet, void *u) {
    unsigned id = ntohl(nfq_get_msg_packet_hdr(packet)->packet_id);
    return nfq_set_verdict(queue, id, outage ? NF_DROP : NF_ACCEPT, 0, NULL);
}

static void open_gate(void) {
    struct nfq_q_handle *queue = (gate = nfq_open()) ? nfq_create_queue(gate, 0, judge, NULL) : NULL;
    if (!queue) errx(1, "cannot open NFQUEUE");
    CHECK(nfq_set_mode(queue, NFQNL_COPY_PACKET, 128));
    CHECK(nfq_set_queue_flags(queue, NFQA_CFG_F_GSO, NFQA_CFG_F_GSO));
    CHECK(nfq_set_queue_maxlen(queue, 65536));
    nfnl_rcvbufsiz(nfq_nfnlh(gate), 64 << 20);
}

static void pump_gate(void) {
    char message[4096];
    for (int got; (got = recv(nfq_fd(gate), message, sizeof message, MSG_DONTWAIT)) > 0;)
        nfq_handle_packet(gate, message, got);
}

static int unacked(int fd) {
    int bytes;
    CHECK(ioctl(fd, SIOCOUTQ, &bytes));
    return bytes;
}

static long send_some(int fd, long at, long most) {
    long sent = send(fd, pattern + at % PERIOD, most, MSG_DONTWAIT);
    if (sent < 0 && errno != EAGAIN) err(1, "send");
    return sent < 0 ? 0 : sent;
}

// One thread writes `total` bytes to each peer, `step` at a time. The kernel may merge small steps.
static void stream(int listener, long total, long step) {
    int fds[PEERS];
    long sent[PEERS] = {0};
    for (int i = 0; i < PEERS; i++) {
        struct pollfd call = {listener, POLLIN};
        while (!poll(&call, 1, 1)) pump_gate();
        set(fds[i] = accept(listener, NULL, NULL), TCP_NODELAY, 1);
        set(fds[i], TCP_NOTSENT_LOWAT, step);
    }
    double start = now();
    for (int busy = 1; busy; pump_gate()) {
        busy = 0;
        for (int i = 0; i < PEERS; i++) {
            if (sent[i] < total) sent[i] += send_some(fds[i], sent[i], total - sent[i] < step ? total - sent[i] : step);
            busy = busy || sent[i] < total || unacked(fds[i]);
        }
    }
    double took = now() - start;
    printf("%.2f GB/s, %.0f writes/s\n", PEERS * total / 1e9 / took, PEERS * (total / step) / took);
    for (int i = 0; i < PEERS; i++) close(fds[i]);
}

static unsigned sequence(int fd, int queue) {
    unsigned value;
    set(fd, TCP_REPAIR_QUEUE, queue);
    CHECK(getsockopt(fd, IPPROTO_TCP, TCP_QUEUE_SEQ, &value, &(socklen_t){sizeof value}));
    return value;
}

// Loses a connection's last flight, and rebuilds it on a new socket as a standby would: all that is not
// known to be acknowledged goes back into the queue as sent, or the peer's next ACK might lie beyond it.
static void move(int listener) {
    struct sockaddr_in remote;
    struct tcp_repair_window window;
    struct tcp_info info;
    struct pollfd call = {listener, POLLIN};
    while (!poll(&call, 1, 1)) pump_gate();
    int fd = accept(listener, (struct sockaddr *)&remote, &(socklen_t){sizeof remote});
    long at = 0;
    while (at < 10000000) at += send_some(fd, at, STEP), pump_gate();
    while (unacked(fd)) pump_gate();
    outage = 1;
    long flight = send_some(fd, at, 8192);
    set(fd, TCP_REPAIR, 1);
    unsigned ours = sequence(fd, TCP_SEND_QUEUE) - flight, theirs = sequence(fd, TCP_RECV_QUEUE);
    CHECK(getsockopt(fd, IPPROTO_TCP, TCP_REPAIR_WINDOW, &window, &(socklen_t){sizeof window}));
    CHECK(getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info}));
    close(fd);
    pump_gate();
    outage = 0;

    double start = now();
    set(fd = socket(AF_INET, SOCK_STREAM, 0), TCP_REPAIR, 1);
    set(fd, TCP_REPAIR_QUEUE, TCP_SEND_QUEUE), set(fd, TCP_QUEUE_SEQ, ours);
    set(fd, TCP_REPAIR_QUEUE, TCP_RECV_QUEUE), set(fd, TCP_QUEUE_SEQ, theirs);
    CHECK(bind(fd, (struct sockaddr *)&service, sizeof service));
    CHECK(connect(fd, (struct sockaddr *)&remote, sizeof remote));
    struct tcp_repair_opt options[] = {
        {TCPOPT_MAXSEG, 1460},
        {TCPOPT_SACK_PERMITTED, 0},
        {TCPOPT_WINDOW, info.tcpi_snd_wscale | info.tcpi_rcv_wscale << 16},
    };
    CHECK(setsockopt(fd, IPPROTO_TCP, TCP_REPAIR_OPTIONS, options, sizeof options));
    set(fd, TCP_REPAIR_QUEUE, TCP_SEND_QUEUE);
    if (send_some(fd, at, flight) != flight) errx(1, "the flight did not fit");
    CHECK(setsockopt(fd, IPPROTO_TCP, TCP_REPAIR_WINDOW, &window, sizeof window));
    set(fd, TCP_REPAIR, 0);
    while (unacked(fd) && now() < start + 20) pump_gate();
    printf("the lost flight arrived %.0f ms after the takeover\n", (now() - start) * 1e3);
    close(fd);
}

int main(int argc, char **argv) {
    for (size_t i = 0; i < sizeof pattern; i++) pattern[i] = i % PERIOD;
    service.sin_port = htons(179);
    inet_pton(AF_INET, "192.0.2.1", &service.sin_addr);
    if (argc == 3) {
        pthread_t threads[PEERS];
        int count = strcmp(argv[2], "move") ? PEERS : 1;
        for (int i = 0; i < count; i++) pthread_create(&threads[i], NULL, peer, NULL);
        for (int i = 0; i < count; i++) pthread_join(threads[i], NULL);
        return 0;
    }
    if (argc != 2) errx(2, "usage: trial [peers] bulk|small|move");
    open_gate();
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int)));
    CHECK(bind(listener, (struct sockaddr *)&service, sizeof service));
    CHECK(listen(listener, PEERS));
    if (!strcmp(argv[1], "bulk")) stream(listener, 100000000, STEP);
    if (!strcmp(argv[1], "small")) stream(listener, 500000, 100);
    if (!strcmp(argv[1], "move")) move(listener);
    for (double until = now() + 0.3; now() < until;) pump_gate();
}
