#!/usr/bin/env python3
"""Named tokens work over TLS on every node, through the leader's death, and end when they are revoked. Its number names no bug."""

from access import *


def check():
    cluster = Cluster().found(text(opened=True))
    authority = f"{cluster.certs}/ca.pem"

    def folder(name, token):
        os.makedirs(path := f"{cluster.folder}/client-{name}")
        shutil.copy(authority, path)
        write(f"{path}/token", token + "\n")
        return path

    def remote(path, node):
        return ["--api", f"192.0.2.1{node}:7180", "--credentials", path]

    def status(token, node, path="/v1/cluster"):
        return request(f"192.0.2.1{node}:7180", "GET", path, {"Authorization": f"Bearer {token}"}, authority=authority)[0]

    secrets = {role: stratus(*remote(cluster.certs, 0), "token", "add", f"the-{role}", "--role", role, quiet=True)[1] for role in ("read", "peers", "admin")}
    reader, robot, admin = (folder(*it) for it in secrets.items())
    leader = int(json.loads(cluster.do("--json", "show", "cluster", quiet=True)[1])["cluster"]["leader"][1])
    first, second = (it for it in range(3) if it != leader)
    cluster.stop(f"n{leader}", signal.SIGKILL)
    assert wait_for(lambda: status(secrets["read"], first) == 200, 20)
    add = "peer", "add", "198.20.0.1", "--group", "clients"
    claims = {
        "a reader adds no peer": "role" in stratus(*remote(reader, first), *add)[1],
        "the robot adds a peer": not stratus(*remote(robot, first), *add)[0],
        "the robot makes no token": stratus(*remote(robot, second), "token", "add", "mine", "--role", "admin")[0],
        "the shared reader reads": status(read(f"{cluster.certs}/reader.token").strip(), second) == 200,
    }
    follower = subprocess.Popen([STRATUS, *remote(robot, second), "events", "--follow"], stdout=subprocess.PIPE)
    follower.stdout.readline()
    claims["an admin revokes"] = not stratus(*remote(admin, first), "token", "remove", "the-peers")[0]
    claims["the revoked token fails at once"] = [status(secrets["peers"], it) for it in (first, second)] == [401, 401]
    claims["its stream ends"] = wait_for(lambda: follower.poll() is not None, 10) and follower.returncode
    cluster.start(f"n{leader}")
    cluster.wait(f"n{leader}")
    claims["the node that was dead agrees"] = [status(secrets[it], leader, "/metrics") for it in ("peers", "read")] == [401, 200]
    trail, listed = stratus(*remote(reader, leader), "audit")[1], stratus(*remote(reader, leader), "token", "list")[1]
    claims["the trail names them"] = re.search(r"token the-peers at .*peer add.*\n.*token the-admin at .*token remove the-peers", trail)
    claims["the list has the others"] = re.findall(r"(?m)^the-\w+", listed) == ["the-admin", "the-read"]
    stored = cluster.logs() + "".join(read(os.path.join(top, it)) for top, _, names in os.walk(cluster.path("n0", "lib")) for it in names)
    claims["no secret is stored or logged"] = not any(it in stored for it in secrets.values())
    return [f"untrue: {claim}" for claim, holds in claims.items() if not holds]


main(check)
