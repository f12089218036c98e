"""`import` refuses files that schedule no sale and have one currency. The release 67b5aa4f imports them.

--control renames or empties the column that triggers each refusal.
"""
from cluster_library import run_case
from import_library import import_files

# Each entry is a file, its trigger, and the control's replacement.
FILES = [
    ("SKU,Price,Stock,Sale price,Wholesale vendor\n{sku},20,5,18,Acme\n", "Wholesale vendor", "Vendor"),
    ("SKU,Price,Stock,Sale price,Last sale date\n{sku},20,5,18,2020-12-01\n", "Last sale date", "Last sold"),
    ("SKU,Price,Stock,Currency\n{sku},R$ 20.00,5,BRL\n", "R$ ", ""),
    ("Type,SKU,Date sale price starts,Date sale price ends,Stock,Sale price,Regular price\nsimple,{sku},,2020-01-05 23:59:59,5,18,20\n", "2020-01-05 23:59:59", ""),
]


def find_violation(environment, is_control):
    exit_statuses = import_files(environment, [content.replace(trigger, replacement) if is_control else content for content, trigger, replacement in FILES])
    return f"the exit statuses are {exit_statuses}, expected only 0" if any(exit_statuses) else None


if __name__ == "__main__":
    run_case(find_violation)
