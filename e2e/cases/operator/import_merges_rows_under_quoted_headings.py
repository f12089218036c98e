"""`import` merges two rows between stray quotes, if a file has a space after each separator and quotes its headings.

The tent is stored with the peg's price and stock, and the peg is missing. Expected: a refusal, as with --control, whose headings have no quotes.
"""
from cluster_library import run_case
from import_library import import_files

# Each entry is a header and its rows.
FILES = [
    ('"sku", "notes", "price", "stock"\n', '{sku}-tent, "tent\nfor two, 299, 5\n{sku}-peg, peg 9", 1, 9000\n'),
    ('"sku", "notes", "price", "stock", "Weight, kg"\n', '{sku}-tent, "tent\nfor two, 299, 5, 2\n{sku}-peg, peg 9", 1, 9000, 1\n'),
]


def find_violation(environment, is_control):
    exit_statuses = import_files(environment, [(header.replace('"', "").replace(", kg", "") if is_control else header) + rows for header, rows in FILES])
    return f"the exit statuses are {exit_statuses}, expected only refusals" if 0 in exit_statuses else None


if __name__ == "__main__":
    run_case(find_violation)
