"""`import` stores the price of a running sale as the permanent one, if the export repeats it as the price and the sale ends today.

Expected: a refusal, as for every sale that has not ended. With --control, the sale ends in two days.
"""
import datetime

from cluster_library import run_case
from import_library import import_files


def find_violation(environment, is_control):
    today = datetime.date.today()
    end = today + datetime.timedelta(days=2 if is_control else 0)
    exit_statuses = import_files(environment, [f"sku,price,stock,sale_price,date_on_sale_from,date_on_sale_to\n{{sku}},9,5,9,{today}T00:00:00,{end}T23:59:59\n"])
    return "the command succeeded, expected a refusal" if exit_statuses == [0] else None


if __name__ == "__main__":
    run_case(find_violation)
