#!/usr/bin/env python3
"""`config check` quotes the rest of a password whose line was broken, if the first part has an escaped quote or no quote at all.

Promise: S8 in spirit. It is what is left of bug 1459.
Cause: `may_end_a_password` (config/src/error.rs) counts quotes, the escaped ones too.
CONTROL=1: the first part has only its opening quote."""

from common import *

FORMS = ['password = "c2\\"Vj\nhunterTwo=="', "password = c2Vj\nhunterTwo=="]
shown = []
for form in ['password = "c2Vj\nhunterTwo=="'] if os.environ.get("CONTROL") == "1" else FORMS:
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(config(clients=form))
        file.flush()
        done = subprocess.run([STRATUS, "config", "check", file.name], capture_output=True, text=True, check=False, timeout=20)
    shown += [form] * ("hunterTwo" in done.stdout + done.stderr)
print(f"FAIL: the password is shown for {shown}" if shown else "ok")
sys.exit(bool(shown))
