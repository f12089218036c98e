"""`import` exits with 0 for files that schedule a sale, which it drops, or that have two currencies.

--control spells each trigger in a way that `import` refuses.
"""
from cluster_library import run_case
from import_library import import_files

# Each entry is a file, its trigger, and the control's replacement.
FILES = [
    ("sku,price,stock,sale_price,sale_price_effective_date\n{sku},20,5,18,2099-02-01T09:00Z/2099-02-02T09:00Z\n", "effective_date", "starts"),
    ("SKU,Price,Stock,Sale price,Sale date\n{sku},20,5,18,2099-02-01\n", "Sale date", "Sale price starts"),
    ("SKU,Price,Stock,Sale price,SALESTARTDATE,SALEENDDATE\n{sku},20,5,18,2099-02-01,2099-02-02\n", "SALESTARTDATE", "SALE PRICE START DATE"),
    ("SKU,Price,Stock,Sale price,Sale price starting,Sale price ending\n{sku},20,5,18,2099-02-01,2099-02-02\n", "starting", "starts"),
    ("SKU,Price,Stock,Currency\n{sku},200.00 kr,5,PLN\n", "PLN", "EUR"),
    ("SKU,Price,Stock,Currency\n{sku},CA$20.00,5,USD\n", "USD", "EUR"),
]


def find_violation(environment, is_control):
    exit_statuses = import_files(environment, [content.replace(trigger, replacement) if is_control else content for content, trigger, replacement in FILES])
    return f"the exit statuses are {exit_statuses}, expected no 0" if 0 in exit_statuses else None


if __name__ == "__main__":
    run_case(find_violation)
