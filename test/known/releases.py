"""The programs of earlier releases, built from the checkout's history. PICKET_SRC names the checkout."""
import functools, os, subprocess, tempfile

from lib import PICKET


@functools.cache
def released(commit):
    """Builds a commit beside the program under test, in the folder that test/known/run removes."""
    folder = tempfile.mkdtemp(dir=os.path.dirname(PICKET))
    archive = subprocess.check_output(["git", "-C", os.environ.get("PICKET_SRC", "."), "archive", commit])
    subprocess.run(["tar", "-x", "-C", folder], input=archive, check=True)
    subprocess.run(["go", "-C", folder, "build", "-trimpath", "-buildvcs=false", "-o", "picket", "./cmd/picket"], check=True)
    return folder + "/picket"
