"""What the callers_ scripts share."""
import contextlib, json, os, shutil, subprocess, tempfile, time
from lib import slot
import glob

SRC = os.environ.get("PICKET_SRC", ".")


def key_in(first, last):
    return next(k for k in (f"{{p{i}}}:coins" for i in range(10**6)) if first <= slot(k) <= last)


def status(c):
    """Cluster.status, also while the command exits with 3 or 4."""
    for _ in range(50):
        with contextlib.suppress(ValueError):
            return json.loads(c.picket("status", "--json")[1])
        time.sleep(0.2)
    raise RuntimeError("no status")


def reshape(c, chains):
    c.must("settings", f"--chains={chains}")
    c.must("status", "--wait=90s")


def build(c, source, shop=False):
    """Builds a Go program against the checkout. With shop, it takes the place of examples/shop/main.go."""
    folder = tempfile.mkdtemp(dir=c.dir)
    for path in glob.glob(SRC + "/examples/shop/*.go") if shop else []:
        if not path.endswith("_test.go"):
            shutil.copy(path, folder)
    with open(folder + "/main.go", "w") as f:
        f.write(source)
    subprocess.run(["go", "build", "-o", folder + "/program", *glob.glob(folder + "/*.go")], cwd=SRC, check=True)
    return folder + "/program"


def shop(c, body):
    """Builds a program that runs body with ctx, s (a Shop) and must(err). Returns its command line."""
    return [build(c, """package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/tallow-arcade/picket/client"
)

func must(err error) {
	if err != nil {
		fmt.Println(err)
		os.Exit(9)
	}
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 60*time.Second)
	defer cancel()
	store, err := client.Dial(ctx, os.Args[1:2], client.Options{})
	must(err)
	s := Shop{Store: store}
""" + body + "\n}\n", shop=True), f"127.0.0.1:{c.ports['n1']}"]


def talk(argv):
    return subprocess.Popen(argv, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
