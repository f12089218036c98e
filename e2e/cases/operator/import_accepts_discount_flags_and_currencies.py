"""`import` exits with 0 after it has read a discount flag as "can be bought", or two currencies as one.

--control writes each file in the form that `import` refuses.
"""
from cluster_library import run_case
from import_library import import_files

# Each entry is a file, its trigger, and the control's replacement.
FILES = [
    ("sku,price,stock,on_sale,sale_price\n{sku}a,20,5,true,18\n{sku}b,20,5,false,0\n", "false,0", "false,"),
    ("sku,price,stock,on_sale,sale_price\n{sku}a,20,5,true,18\n{sku}b,20,5,false,20\n", "false,20", "false,"),
    ("SKU,Price,Stock,On sale,Compare at price\n{sku}a,18,5,true,20\n{sku}b,20,5,false,\n", "Compare at price", "Sale price"),
    ("SKU,Price €,Stock\n{sku},200.00 kr,5\n", "kr", "SEK"),
    ("SKU,Price,Stock,Currency\n{sku}a,20.00,5,€\n{sku}b,80.00,5,zł\n", "zł", "PLN"),
    ("SKU,Price,Stock,Currency\n{sku}a,20.00,5,US$\n{sku}b,28.00,5,CA$\n", "CA$", "EUR"),
]


def find_violation(environment, is_control):
    exit_statuses = import_files(environment, [content.replace(trigger, replacement) if is_control else content for content, trigger, replacement in FILES])
    return None if all(exit_statuses) else f"the exit statuses are {exit_statuses}, expected only 1"


if __name__ == "__main__":
    run_case(find_violation)
