package csvimport

import (
	"fmt"
	"strings"
	"testing"
)

func TestTwoPlausibleColumnsAreRefusedByName(t *testing.T) {
	for _, c := range []struct{ name, first, second, otherColumns string }{
		{"price", "Unit price", "Price tax excluded", "sku,stock"}, {"price", "Price", "Unit price", "sku,stock"},
		{"price", "Price", "Price incl. VAT", "sku,stock"}, {"price", "Regular price", "netPrice", "sku,stock"},
		{"stock", "Stock", "Qty", "sku,price"}, {"stock", "Quantity", "On hand", "sku,price"}, {"stock", "Qty", "In stock", "sku,price"},
		{"purchase_limit", "Limit", "Limit per customer", "price,stock,sku"}, {"sku", "SKU", "Variant SKU", "price,stock"},
		{"balance", "Balance", "Available balance", "customer"},
	} {
		options := Options{Kind: SKUs, NumberFormat: NumberFormat{Decimals: new(0)}}
		if c.name == "balance" {
			options.Kind = Accounts
		}
		newInput := func(secondCell string) *strings.Reader {
			otherCells := strings.Repeat(",1", strings.Count(c.otherColumns, ",")+1)
			return strings.NewReader(fmt.Sprintf("%s,%s,%s\n%s,26%s\n", c.second, c.first, c.otherColumns, secondCell, otherCells))
		}
		for _, cell := range []string{"7", "6.50", "-2"} {
			if _, err := Read(newInput(cell), options); !strings.Contains(fmt.Sprint(err), fmt.Sprintf("%q and %q could both be %s", c.first, c.second, c.name)) {
				t.Errorf("%+v with %s gave the error %v, expected both headings", c, cell, err)
			}
		}
		for _, cell := range []string{"", "26"} {
			if _, err := Read(newInput(cell), options); err != nil {
				t.Errorf("%+v with %q gave the error %v, although the choice changes nothing", c, cell, err)
			}
		}
		options.Headings = map[string]string{c.name: c.second}
		file, err := Read(newInput("7"), options)
		if err != nil || !strings.Contains(file.describeRow(file.rows[0]), "7") || strings.Contains(file.describeRow(file.rows[0]), "26") {
			t.Errorf("%+v with --column gave %+v and the error %v, expected the value 7", c, file, err)
		}
	}
}

func TestColumnsOfOtherQuantitiesAreIgnored(t *testing.T) {
	const input = "SKU,Parent SKU,Price,Cost price,Compare at price,Price updated,Price (net),Stock,Low stock amount,In stock?,Stockist,Stock $,Stock ±\n" +
		"A,B,26,9,30,2027-01-09,26.00,5,2,1,North,130,-1\n"
	file, err := Read(strings.NewReader(input), Options{Kind: SKUs, NumberFormat: NumberFormat{Decimals: new(2)}})
	if expected := `"A": price 2600, stock 5`; err != nil || file.describeRow(file.rows[0]) != expected {
		t.Errorf("got %+v and the error %v, expected %s", file, err, expected)
	}
	if _, err := Read(strings.NewReader("Customer ID,Customer,Balance\nc1,Alice,5\n"), Options{Kind: Accounts}); err != nil {
		t.Errorf("a customer's name beside its ID gave the error %v", err)
	}
}

// In Windows-1252, 0xD8 is the sign for an average.
func TestHeadingThatDiffersByOneSignIsNeverRead(t *testing.T) {
	for _, c := range []struct{ heading, encoding, expectedError string }{
		{"\xd8 Stock", "", "--encoding"}, {"Stock \x9c", "", "--encoding"}, {"Stock,\xd8 Limit", "", "--encoding"},
		{"\xd8 Stock", "windows-1252", "lacks the columns stock"}, {"⌀ Stock", "", "lacks the columns stock"}, {"∑ Stock", "", "lacks the columns stock"},
		{"Stock", "ansi", `--encoding is "ansi"`},
	} {
		if _, err := Read(strings.NewReader("sku,Price,"+c.heading+"\r\nA,1,5\r\n"), Options{Kind: SKUs, Encoding: c.encoding}); !strings.Contains(fmt.Sprint(err), c.expectedError) {
			t.Errorf("%+v gave the error %v", c, err)
		}
	}
}

func TestEncodingAppliesToNamesAndPrices(t *testing.T) {
	for _, c := range []struct{ encoding, row, expectedName string }{
		{"windows-1252", "Caf\xe9;12,90 \x80;5", "Café"}, {"windows-1250", "\xa3\xf3d\x9f;12,90 z\xb3;5", "Łódź"},
		{"Shift_JIS", "\x83\x65\x83\x93\x83\x67;12.90;5", "テント"}, {"", "A;12,90;5;gr\xfcn", "A"},
	} {
		options := Options{Kind: SKUs, Encoding: c.encoding, NumberFormat: NumberFormat{Decimals: new(2)}}
		file, err := Read(strings.NewReader("sku;price;stock;Gr\xf6\xdfe\r\n"+c.row+"\r\n"), options)
		if expected := fmt.Sprintf("%q: price 1290, stock 5", c.expectedName); err != nil || file.describeRow(file.rows[0]) != expected {
			t.Errorf("%+v gave %+v and the error %v, expected %s", c, file, err, expected)
		}
	}
}

func TestOutputAndErrorsNameTheHeadingThatWasRead(t *testing.T) {
	importCase{input: "sku,Unit price,Qty\nA,x,5\n", expectedError: `row 2, column price (heading "Unit price"): "x"`}.check(t)
	result := importCase{input: "sku,Unit price,Qty\nA,1,5\n", expectedNames: []string{"A"}}.check(t)
	if text := result.FormatText(); !strings.Contains(text, `Read price from the column "Unit price"`) {
		t.Errorf("the output %q does not name the heading", text)
	}
}

func TestUpdateNeedsStockOnlyForNewSKUs(t *testing.T) {
	for _, cells := range []string{"-2,", ",", "n/a,", "3,4"} {
		input := "sku,price,stock,qty\nA,4," + cells + "\n"
		importCase{input: input, storedName: "A", isUpdate: true, expectedNames: []string{"A"}}.check(t)
		importCase{input: input, storedName: "B", isUpdate: true, expectedError: "creating it needs its stock"}.check(t)
		importCase{input: input, storedName: "A", expectedError: "row 2"}.check(t)
	}
	importCase{input: "B,4,-2\nsku,price,stock\nA,4,1\n", storedName: "A", isUpdate: true, expectedError: "row 1 has values"}.check(t)
}

func TestRivalWithUndecodableByteIsRefused(t *testing.T) {
	for _, cell := range []string{"9,90 \x80", "1\xa0090,00"} {
		_, err := Read(strings.NewReader("sku;price;new price;stock\nA;12,90;"+cell+";5\n"), Options{Kind: SKUs, NumberFormat: NumberFormat{Decimals: new(2)}})
		if !strings.Contains(fmt.Sprint(err), "could both be price") {
			t.Errorf("%q gave the error %v, expected both headings", cell, err)
		}
	}
}

func TestSecondNameOrCurrencyIsRefused(t *testing.T) {
	for input, expectedError := range map[string]string{
		"Customer,Customer ID (shop),Balance\nAnn Lee,1001,5\n":                  "could both be customer_id",
		"Customer,Customer No.,Balance\nAnn Lee,1001,5\n":                        "could both be customer_id",
		"Customer ID,Customer name,Customer notes,Balance\n1001,Ann Lee,new,5\n": "",
		"sku,SKU (new),price,stock\na,b,1,1\n":                                   "could both be sku",
		"sku,Parent SKU,Supplier SKU,price,stock\na,b,c,1,1\n":                   "",
		"Customer,Balance,Currency\nann,25.00,EUR\nken,5000,jpy\n":               `row 3 has "JPY" in the column "Currency"`,
		"Customer,Balance,Currency code\nann,$25.00,EUR\n":                       `row 2 has "EUR"`,
		"Customer,Balance,Currency\nann,25.00 €,EUR\nken,1,eur\nbo,1,\n":         "",
		"sku,price,stock,Cost currency\na,1,1,EUR\nb,1,1,USD\n":                  "",
	} {
		options := Options{Kind: Accounts, NumberFormat: NumberFormat{Decimals: new(2)}}
		if strings.HasPrefix(input, "sku") {
			options.Kind = SKUs
		}
		if _, err := Read(strings.NewReader(input), options); (err == nil) != (expectedError == "") || !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("%q gave the error %v, expected %q", input, err, expectedError)
		}
	}
}
