#!/usr/bin/env python3
"""`config check` quotes the rest of a password whose line was broken, if that rest has a `=`, as base64 does, or begins with `[`.
It quotes a whole password if its line begins with a stray quote in place of the `p`.

Promise: S8 in spirit. It is what is left of bugs 450 and 1004.
Cause: `may_end_a_password` (config/src/error.rs) takes any line with `=` for one that stands alone, though the string above is still open.
CONTROL=1: the rest has neither sign."""

from common import *

FORMS = ['password = "c2Vj\nhunterTwo=="', 'password = "c2Vj\n[hunterTwo"', '\'assword = "hunterTwo"']
shown = []
for form in ['password = "c2Vj\nhunterTwo"'] if os.environ.get("CONTROL") == "1" else FORMS:
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(config(clients=form))
        file.flush()
        done = subprocess.run([STRATUS, "config", "check", file.name], capture_output=True, text=True, check=False, timeout=20)
    print(done.stderr)
    shown += [form] * ("hunterTwo" in done.stdout + done.stderr)
print(f"FAIL: the password is shown for {shown}" if shown else "ok")
sys.exit(bool(shown))
