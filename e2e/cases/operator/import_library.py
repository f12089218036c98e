"""Imports small files into one cluster."""
from cluster_library import Cluster, run_tool


def import_files(environment, contents):
    """Returns the exit status of each import. {sku} in a content stands for a name of its own."""
    cluster, exit_statuses = Cluster(environment, "order_groups = 1\npayment_groups = 1").bootstrap(), []
    for index, content in enumerate(contents):
        path = environment.create_path("skus")
        with open(path, "w", encoding="utf-8") as file:
            file.write(content.format(sku=f"sku-{index}"))
        exit_status, output = run_tool(environment.binary, "import", "skus", path, "--config", cluster.config_directory, "--decimals", "2")
        print(repr(content), "exits with", exit_status, output.strip() if exit_status else "")
        exit_statuses.append(exit_status)
    print([(row["sku"], row["price"], row["on_sale"]) for row in cluster.list_rows("/v1/skus")])
    return exit_statuses
