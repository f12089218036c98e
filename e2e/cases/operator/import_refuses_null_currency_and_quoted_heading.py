"""`import` refuses ordinary files that the release 67b5aa4f imports.

A missing value or a flag counts as a second currency, and a comma within a quoted heading makes a description count as rows.
--control removes the trigger of each refusal.
"""
from cluster_library import run_case
from import_library import import_files

# Each entry is a file, its trigger, and the control's replacement.
FILES = [
    *((f"sku,price,stock,currency\n{{sku}}-a,20,5,EUR\n{{sku}}-b,20,5,{cell}\n", cell, "") for cell in ("NULL", "\\N", "None", "nan", "#N/A")),
    ("sku,price,stock,Multi-currency\n{sku}-a,20,5,Yes\n{sku}-b,20,5,No\n", "Multi-currency", "Exported"),
    ('sku,description,price,stock,"Weight, kg"\n{sku},"Tent\nSizes 1, 2, 3\nLight, warm",20,5,2\n', "Weight, kg", "Weight kg"),
]


def find_violation(environment, is_control):
    exit_statuses = import_files(environment, [content.replace(trigger, replacement) if is_control else content for content, trigger, replacement in FILES])
    return f"the exit statuses are {exit_statuses}, expected only 0" if any(exit_statuses) else None


if __name__ == "__main__":
    run_case(find_violation)
