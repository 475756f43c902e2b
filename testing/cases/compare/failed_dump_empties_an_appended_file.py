#!/usr/bin/env python3
"""`dump mrt /dev/stdout >>archive.mrt`, and the same with `/dev/fd/3`, while no node answers. A dump "replaces an earlier file [...] only once it is whole" (docs/commands.md),
so the archive must keep what it had. CONTROL=1 names the file itself."""

from common import *

found = []
for target in ['"$1"'] if os.environ.get("CONTROL") else ['/dev/stdout >>"$1"', '/dev/fd/3 3>>"$1"']:
    with tempfile.NamedTemporaryFile("w") as file, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        file.write("earlier dumps")
        file.flush()
        done = subprocess.run(["sh", "-c", f'"$0" --api 127.0.0.1:{closed.getsockname()[1]} dump mrt {target}', STRATUS, file.name])
        found += [target] * (open(file.name).read() != "earlier dumps")
print(f"FAIL: a dump that failed has emptied the file, with {found}" if found else "ok")
sys.exit(bool(found))
