"""The dry run of a WooCommerce export with 120,000 SKUs takes over 10 s of CPU time. The control has no column `Sale price`."""
import csv
import resource

from clients_library import IS_CONTROL, Cluster, Environment, run_case


def build_row(index: int) -> dict[str, object]:
    return {
        "ID": index, "Type": "simple", "SKU": f"HM-{index}", "Name": f"Heathmoor Trail Tent 2P model {index} - Forest Green",
        "Short description": "Lightweight 3-season tent for 2 people, 1.8 kg packed.", "Date sale price starts": "", "Date sale price ends": "", "Stock": 50,
        "Weight (kg)": "1.8", "Length (cm)": "45.5", "Width (cm)": "15.5", "Height (cm)": "12.5", "Note" if IS_CONTROL else "Sale price": "" if index % 10 else "99.00",
        "Regular price": "129.00", "Categories": "Camping > Tents > 2-person tents", "Tags": "3-season, ultralight",
        "Images": f"https://shop.example/wp-content/uploads/2026/03/tent-{index}.jpg", "Attribute 1 name": "Size", "Attribute 1 value(s)": "2 persons",
    }


def check_duration(environment: Environment) -> tuple[bool, str]:
    cluster, path = Cluster(environment), environment.directory / "export.csv"
    cluster.start_cluster()
    with path.open("w", newline="") as export_file:
        writer = csv.DictWriter(export_file, list(build_row(0)))
        writer.writeheader()
        writer.writerows(map(build_row, range(120_000)))
    earlier_seconds = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    cluster.require_command("import", "skus", path, "--decimals", "2", "--dry-run")
    cpu_seconds = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - earlier_seconds
    return cpu_seconds > 10, f"{cpu_seconds:.1f} s of CPU time"


run_case(check_duration)
