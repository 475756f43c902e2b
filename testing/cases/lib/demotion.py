"""For cases that check that no living next hop is taken for unreachable. Its routes would only lose to others, so a client sees that
only if there are others. `announce` adds a backup with a lower LOCAL_PREF, and to a peer of `connect` that backup is a withdrawal."""

import functools
import socket

import connectors
from speakers import V4, Speaker

BACKUPS = "198.19.7."


class Watcher(Speaker):
    def _change(self, family, field, found):
        if not (field and found and socket.inet_ntoa(found[3][-4:]).startswith(BACKUPS)):
            super()._change(family, field, found)
            return
        while field:
            end = 1 + (field[0] + 7) // 8
            if (family, field[:end]) in self.table:
                super()._change(family, field[:end], None)
            field = field[end:]


connect = functools.partial(connectors.connect, kind=Watcher)


@functools.cache
def backup_of(source, family):
    backup = connectors.connect(BACKUPS + source.address.rsplit(".")[-1], [family], hold=source.hold)
    backup.end_of_rib(family)
    return backup


def announce(source, keys, next_hop):
    connectors.announce(source, keys, next_hop)
    family = keys[0][0]
    backup = backup_of(source, family)
    connectors.announce(backup, keys, "::ffff:" * (family != V4) + backup.address, 50)
