"""`import` refuses files without any date, because it reads a discounted product's name or size as one. 4b6847b0 imports them.

The number after the word is the two-digit year that is three years ahead. --control uses 99 instead.
"""
import time

from cluster_library import run_case
from import_library import import_files

CELLS = ("4 Outdoor {} L dry bags", "2 Sets {} pcs", "6 Magnets {} mm", "12 Markers, {} cm", "10-12-{}")


def find_violation(environment, is_control):
    number = 99 if is_control else (time.localtime().tm_year + 3) % 100
    contents = [f'SKU,Name,Price,Stock,Sale price\n{{sku}},"{cell.format(number)}",20,5,18\n{{sku}}-b,Tent,90,5,\n' for cell in CELLS]
    exit_statuses = import_files(environment, contents)
    return f"the exit statuses are {exit_statuses}, expected only 0" if any(exit_statuses) else None


if __name__ == "__main__":
    run_case(find_violation)
