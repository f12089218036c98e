package csvimport

import (
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestSpreadsheetVariantsGiveTheSameRows(t *testing.T) {
	const clean = "sku,price,stock,purchase_limit\nTENT-2P,1290.50,5,2\nCafé,13,1200,\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	if err != nil {
		t.Fatal(err)
	}
	expected := []string{`"TENT-2P": price 129050, stock 5, purchase_limit 2`, `"Café": price 1300, stock 1200, purchase_limit none`}
	for name, input := range map[string]string{
		"clean":               clean,
		"BOM and CRLF":        "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":                  strings.ReplaceAll(clean, "\n", "\r"),
		"CR, LF in a cell":    "sku,price,stock,limit,notes\rTENT-2P,1290.50,5,2,\"two\nlines\"\rCafé,13,1200,,\r",
		"UTF-16 with tabs":    utf16,
		"title, empty rows":   "The 27\" sale,,,\n\n" + clean + ",,,\n\n",
		"German":              "sep=;\nSKU;Price;Stock;Purchase Limit\nTENT-2P;1.290,50 €;5;2\nCafé;13,00 €;1 200;\n",
		"typed":               "Stock, Notes, Unit Price, SKU, Limit\n5, new, \"$1,290.5\", TENT-2P , 2\n1200.0, , $13, Café",
		"spaces after quotes": "sku,price,stock,limit,notes\n\"TENT-2P\" , \"1,290.50\"  ,5,2,\"a, \"\"b\"\" ,c\" \r\n \"Café\" ,13,1200,\"\" ",
		"tabs and quotes":     "sku\tprice\tstock\tlimit\nTENT-2P\t \"1290.50\" \t5\t2\nCafé\t13\t1200\t",
		"Shopify": "Handle,Body (HTML),Type,Variant SKU,Variant Inventory Qty,Variant Price,Variant Compare At Price,Image Src,Limit\n" +
			"tent,\"<a href=\"\"x\"\" >\n</a>\",Tents,TENT-2P,5,1290.50,1500.00,1.jpg,2\ntent,,,,,,,2.jpg,\ncafe,,,Café,1200,13.00,,,\n",
		"WooCommerce": "ID,Type,SKU,In stock?,Stock,Sale price,Regular price,Parent,Limit\n" +
			"1,variable,TENT,1,,,,,\n2,variation,TENT-2P,1,5,,1290.50,TENT,2\n3,simple,Café,1,1200,,13,,\n4,grouped,SET,1,,,,,\n",
	} {
		file, err := Read(strings.NewReader(input), Options{Kind: SKUs, NumberFormat: NumberFormat{Decimals: new(2)}})
		if err != nil || !reflect.DeepEqual(file.describePlan(&plan{}).Preview, expected) {
			t.Errorf("%s: got %+v, %v", name, file, err)
		}
	}
}

// UTF-16 shrinks when it is decoded, so the decoded size does not show that the input was cut.
func TestOversizedUTF16FileIsRefusedInsteadOfTruncated(t *testing.T) {
	input, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("customer_id,balance\nalice,100000")
	if err != nil {
		t.Fatal(err)
	}
	for _, maxBytes := range []int{len(input), len(input) - 1, len(input) - 8} {
		if text, err := readText(strings.NewReader(input), "", int64(maxBytes)); (err == nil) != (maxBytes == len(input)) {
			t.Errorf("%d bytes with a limit of %d gave %q and the error %v", len(input), maxBytes, text, err)
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	const header = "sku,price,stock,purchase_limit\n"
	for input, expected := range map[string]string{
		header + "A,12.90,1":                           `row 2, column price: "12.90" is not a whole number of minor units`,
		header + "A,12.00,1":                           "--decimals 2",
		header + "A,$12,1":                             "--decimals 2",
		header + `A,"12,90",1`:                         "--decimals 2",
		header + "A,12,90,1,":                          "row 2 has 5 cells",
		header + "A,1,1.000":                           `column stock: "1.000" is ambiguous`,
		header + "A,1,1.5":                             "more than 0 decimals",
		header + "A,-1,1":                              "is negative",
		header + "A,1":                                 `column stock: "" is empty`,
		header + "A,9007199254740992,1":                "larger than the limit",
		header + "A,1,1\n\nA,1,1":                      `row 4, column sku: "A" is also in row 2`,
		header + "4.00638E+12,1,1":                     "format the column as text",
		header + "Caf\xe9,1,1":                         "CSV UTF-8",
		header + "A,1,1\nTotal,1,1":                    "totals row",
		header + "\"A,1,1":                             "row 2, character",
		header:                                         "no rows below",
		"sku,cost,stock\nA,1,1":                        "lacks the columns price",
		"sku,price,Price,stock\nA,1,2,1":               `two columns named "price"`,
		header + "A,,":                                 `column price: "" is empty`,
		header + "Caf\u00e9,1,1\nCafe\u0301,1,1":       "is also in row 2",
		"sku,price,stock,on_sale\nA,1,1,":              `column on_sale: "" must be true`,
		"sku,price,stock,notes\nA,1,1,\"a\nb\"\nB,x,1": "row 3, column price",
		"PK\x03\x04":                                   "workbook",
	} {
		if _, err := Read(strings.NewReader(input), Options{Kind: SKUs}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got %v, expected %q", input, err, expected)
		}
	}
}

func TestParseMoney(t *testing.T) {
	const rejected = -1
	for _, test := range []struct {
		text, separator string
		expected        int64
	}{
		{"12,9", "", 1290}, {".5", "", 50}, {"0.500", "", 50}, {"1,234,567", "", 123456700}, {"1'234.50", "", 123450},
		{"1,23,456.00", "", 12345600}, {"1,234", ".", 123400}, {"1.230", ",", 123000}, {"1.230", ".", 123},
		{"1,234", "", rejected}, {"12,90", ".", rejected}, {"12.90", ",", rejected}, {"0.001", "", rejected},
		{"1.2.3", "", rejected}, {"12 90", "", rejected}, {"1e3", "", rejected}, {"$", "", rejected}, {"50¢", "", rejected},
	} {
		parser := numberParser{NumberFormat: NumberFormat{Decimals: new(2), DecimalSeparator: test.separator}}
		actual, err := parser.parseMoney(test.text)
		if err != nil {
			actual = rejected
		}
		if actual != test.expected {
			t.Errorf("%+v: got %d, %v", test, actual, err)
		}
	}
}
