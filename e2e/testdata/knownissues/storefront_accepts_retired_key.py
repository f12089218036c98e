"""A TLS client that trusts ca.pem accepts a node key that replace-node has retired. --control presents another cluster's key."""
import os
import socket
import ssl
import threading

from cluster_library import Cluster, require, run_script


def run_test(binary, is_control):
    with Cluster(binary) as cluster, Cluster(binary) as other_cluster:
        cluster.create_config()
        other_cluster.create_config()
        directory = os.path.join((other_cluster if is_control else cluster).config_directory, "nodes", "o1")
        server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server_context.load_cert_chain(os.path.join(directory, "node.pem"), os.path.join(directory, "node.key"))
        port = cluster.get_peer_port("o1")
        exit_status, output = cluster.run_command("replace-node", "--name", "o1", "--peer-address", f"127.0.0.1:{port}", "--api-address", f"127.0.0.1:{port + 1}")
        require(exit_status == 0, output)
        server_socket, client_socket = socket.socketpair()
        server = server_context.wrap_socket(server_socket, server_side=True, do_handshake_on_connect=False)

        def serve():
            try:
                server.do_handshake()
            except OSError:
                pass

        threading.Thread(target=serve, daemon=True).start()
        client_context = ssl.create_default_context(cafile=os.path.join(cluster.config_directory, "ca.pem"))
        try:
            client_context.wrap_socket(client_socket, server_hostname="127.0.0.1").close()
        except ssl.SSLCertVerificationError as error:
            return False, f"the client refused the key: {error.verify_message}"
        return True, "the client accepted the retired key"


run_script(run_test)
