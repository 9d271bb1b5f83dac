"""With --min-replicas=5, one member's disk hangs (fsfreeze). The chain rightly waits and takes no write, but status calls it
writable and exits with 3 ("every chain takes writes"), not 4. The control kills the node instead, and status exits with 4."""
from lib import *


def story():
    with Cluster(5, 1, init=["--min-replicas=5"]) as c:
        folder, image = c.path("n3"), c.path("disk.img")
        c.stop("n3", how=signal.SIGINT)
        subprocess.run(f"mv {folder} {folder}.old && mkdir {folder} && truncate -s 2G {image} && mkfs.ext4 -q {image} && "
                       f"mount -o loop {image} {folder} && cp -a {folder}.old/. {folder}", shell=True, check=True)
        try:
            c.start("n3")
            time.sleep(2)
            c.must("status", "--wait=30s")
            c.stop("n3") if CONTROL else subprocess.run(["fsfreeze", "-f", folder], check=True)
            end = now() + 20
            while now() < end:
                reply = c.ask("n1", "SET", "k", 1)
                assert reply != "OK", "the chain takes writes"
                time.sleep(.5)
            code, said = c.picket("status")
            say(said)
            if code != 4:
                return f"no write for 20 s ({reply}), and status exits with {code}; writable: {c.status()['chains'][0]['writable']}"
        finally:
            subprocess.run(["fsfreeze", "-u", folder], stderr=subprocess.DEVNULL)
            c.stop(*{"n3"} & set(c.running))
            subprocess.run(["umount", folder])


run(story)
