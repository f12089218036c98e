"""curl uploads 9 MB over HTTP/2, and should get 413. --control uses HTTP/1.1."""
import subprocess

from cluster_library import Cluster, require, run_script

CURLE_HTTP2_STREAM = 92


def run_test(binary, is_control):
    with Cluster(binary) as cluster:
        cluster.start_cluster()
        command = ["curl", "--silent", "--show-error", "--noproxy", "*", "--http1.1" if is_control else "--http2-prior-knowledge", "--output", "/dev/null",
                   "--write-out", "%{http_code}", "--header", "Authorization: Bearer " + cluster.admin_token, "--data-binary", "@-",
                   f"http://127.0.0.1:{cluster.get_peer_port('o1') + 1}/v1/skus"]
        for _ in range(20):
            result = subprocess.run(command, input=b" " * 9_000_000, capture_output=True, timeout=60)
            if result.stdout != b"413":
                require(result.returncode == CURLE_HTTP2_STREAM, f"curl failed otherwise: {result.stdout} {result.stderr}")
                return True, f"curl got no status: {result.stderr.decode().strip()}"
        return False, "curl got 413"


run_script(run_test)
