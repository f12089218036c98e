# An import that guesses neither encodings nor columns

## Problem

Two files imported wrong values without an error.

- A PrestaShop export has `Price tax excluded` (6.50) and `Unit price` (26.00, per kilogram). Only the second is an accepted heading, so the price became 2600.
- In Windows-1252, `Ø Stock` starts with a byte that is not UTF-8. Normalizing dropped it, and the average was read as the stock.
  Three earlier fixes had added a table of legacy symbols and a count of candidates; each closed one file and left the next.

## Encodings

| Option | Result |
|---|---|
| Extend the table of legacy symbols | 0x9C is `£` in code page 850 and `œ` in Windows-1252, so no table is right. |
| Refuse every file that is not UTF-8 | Right, but refuses Excel's plain CSV for one umlaut in a description that is never read. |
| **`--encoding`, and a refusal if a heading or name that is read has an undecodable byte** | Chosen. One library call replaces the table and the count. |

The same fault existed in UTF-8: `⌀ Stock` and `∑ Stock` lost their sign, which is a symbol and no letter. A heading now matches only with the symbols of
its name, apart from the currency of an amount of money. That one rule replaced the special case for `Stock $`.

## Two plausible columns

| Option | Result |
|---|---|
| Remove `unit_price` from the accepted headings | Fixes one file, and breaks documented ones. `Stock` beside `Qty` would still be a guess. |
| Refuse two accepted headings of one column | Misses the reported file, whose other heading is not accepted. |
| Refuse any second heading with the column's keyword | Refuses every Shopify export (`Variant Compare At Price`, `Variant Inventory Policy`) and WooCommerce export (`In stock?`). |
| **The same, but only if a row has another number there, and not for headings that name another quantity** | Chosen. An empty, equal or textual column cannot change the result. |

The list of other quantities (`cost`, `compare`, `low` and so on) only prevents refusals, so a missing word costs one `--column`.
A rival heading in another language than English is not recognized. The output therefore names each heading that was read.

## Currencies

Stripping all letters around a number would read `12k` as 12, `90 ct` as 90.00 and `12 DR`, a debt, as a balance. The parser accepts ISO 4217 codes,
signs with a country prefix, and a list of abbreviations of major units. `CHF.50` is refused, because its dot has two readings.
