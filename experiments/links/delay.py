#!/usr/bin/env python3
"""Holds each packet of one netfilter queue for as many milliseconds as the queue's number: delay.py QUEUE.

It stands in for netem, which not every kernel has. The numbers are those of linux/netfilter/nfnetlink_queue.h.
"""

import collections
import select
import socket
import struct
import sys
import time

NETLINK_NETFILTER, SO_RCVBUFFORCE, SUBSYSTEM = 12, 33, 3 << 8
PACKET, CONFIG, VERDICT_BATCH = 0, 2, 3
COMMAND, PARAMETERS, MAX_LENGTH, FLAGS_MASK, FLAGS = 1, 2, 3, 4, 5
BIND, COPY_META, WHOLE_SEGMENTS, VERDICT, ACCEPT = 1, 1, 4, 2, 1

queue = int(sys.argv[1])
kernel = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER)
kernel.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)


def send(kind, attributes):
    body = struct.pack(">BBH", 0, 0, queue)
    for name, value in attributes.items():
        body += struct.pack("HH", 4 + len(value), name) + value + bytes(-len(value) % 4)
    kernel.send(struct.pack("IHHII", 16 + len(body), SUBSYSTEM | kind, 1, 0, 0) + body)


whole = struct.pack(">I", WHOLE_SEGMENTS)
send(CONFIG, {COMMAND: struct.pack(">BxH", BIND, 0), PARAMETERS: struct.pack(">IB", 0, COPY_META),
              MAX_LENGTH: struct.pack(">I", 1 << 20), FLAGS_MASK: whole, FLAGS: whole})
held = collections.deque()  # when each is due, and its id
while True:
    if select.select([kernel], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
        message = kernel.recv(4096)
        if struct.unpack_from("H", message, 4)[0] == SUBSYSTEM | PACKET:
            held.append((time.monotonic() + queue / 1000, message[24:28]))
    last, now = None, time.monotonic()
    while held and held[0][0] <= now:
        last = held.popleft()[1]
    if last:
        send(VERDICT_BATCH, {VERDICT: struct.pack(">I", ACCEPT) + last})
