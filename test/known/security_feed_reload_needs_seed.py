"""`picket feed` gets its SIGHUP for a new CA while the one node that it was given is restarting. The file is good, but the feed logs an error and keeps the old CA.
Once the nodes have certificates of the new one it prints nothing more, and does not exit. In the control that node is up."""
from lib import *


def story():
    with tempfile.TemporaryDirectory() as d:
        def certs(*words):
            subprocess.run([PICKET, "certs", *words], cwd=d, check=True, capture_output=True)
        certs("ca", "ca1")
        certs("server", "--ca", "ca1", "--out", "s", "127.0.0.1")
        ENV["PICKET_CERTS"] = d + "/s"
        with Cluster(6, 1) as c:
            def write(key):
                subprocess.run(["redis-cli", "--tls", "--cacert", d + "/s/ca.crt", "-p", str(c.ports["n2"]), "SET", key, "1"], check=True, capture_output=True)

            def shown(key):
                with open(d + "/out") as out:
                    return key in out.read()
            feed = subprocess.Popen([PICKET, "feed", "--addr", f"127.0.0.1:{c.ports['n1']}", "--tls-ca", d + "/s/ca.crt"], stdout=open(d + "/out", "w"))
            try:
                write("before")
                until("the first line", lambda: shown("before"))
                if not CONTROL:
                    c.stop("n1", how=signal.SIGTERM)
                certs("ca", "ca2", "--replaces", "ca1")
                shutil.copy(d + "/ca2/ca.crt", d + "/s")
                c.send(signal.SIGHUP, *c.running)
                feed.send_signal(signal.SIGHUP)
                time.sleep(2)
                if not CONTROL:
                    c.start("n1")
                certs("server", "--ca", "ca2", "--out", "s2", "127.0.0.1")
                c.must("status", "--wait=60s")
                shutil.copytree(d + "/s2", d + "/s", dirs_exist_ok=True)
                c.send(signal.SIGHUP, *c.running)
                for node in c.nodes():  # Open connections stay until then.
                    c.stop(node, how=signal.SIGTERM)
                    c.start(node)
                    c.must("status", "--wait=60s")
                write("after")
                time.sleep(8)
                if not shown("after"):
                    return f"8 s after a write the feed has not printed it, and its exit code is {feed.poll()}"
            finally:
                feed.kill()


run(story)
