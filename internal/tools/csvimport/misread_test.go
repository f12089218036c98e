package csvimport

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
)

// fakeStore has a SKU and an account of each name, and records the names that are written.
type fakeStore struct {
	Store
	names, writtenNames []string
}

func newFakeSKU(name string) client.SKU {
	return client.SKU{SKU: name, Price: 1, Stock: 1, PurchaseLimit: new(int64(2))}
}

func newFakeAccount(name string) client.Account { return client.Account{CustomerID: name, Balance: 1} }

func findFakeRows[T any](s *fakeStore, names []string, newRow func(string) T) (rows []T, _ error) {
	for _, name := range s.names {
		if slices.Contains(names, name) {
			rows = append(rows, newRow(name))
		}
	}
	return rows, nil
}

func listFakeRows[T any](s *fakeStore, newRow func(string) T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, name := range s.names {
			if !yield(newRow(name), nil) {
				return
			}
		}
	}
}

func (s *fakeStore) FindSKUs(_ context.Context, names []string) ([]client.SKU, error) {
	return findFakeRows(s, names, newFakeSKU)
}

func (s *fakeStore) FindAccounts(_ context.Context, names []string) ([]client.Account, error) {
	return findFakeRows(s, names, newFakeAccount)
}

func (s *fakeStore) ListSKUs(context.Context, client.ListOptions) iter.Seq2[client.SKU, error] {
	return listFakeRows(s, newFakeSKU)
}

func (s *fakeStore) ListAccounts(context.Context, client.ListOptions) iter.Seq2[client.Account, error] {
	return listFakeRows(s, newFakeAccount)
}

func (s *fakeStore) CreateSKUs(_ context.Context, skus []client.NewSKU) (client.CreateCounts, error) {
	for _, sku := range skus {
		s.writtenNames = append(s.writtenNames, sku.SKU)
	}
	return client.CreateCounts{Created: len(skus)}, nil
}

func (s *fakeStore) CreateAccounts(_ context.Context, accounts []client.NewAccount) (client.CreateCounts, error) {
	for _, account := range accounts {
		s.writtenNames = append(s.writtenNames, account.CustomerID)
	}
	return client.CreateCounts{Created: len(accounts)}, nil
}

func (s *fakeStore) PatchSKU(_ context.Context, name string, _ client.SKUPatch) (*client.SKU, error) {
	s.writtenNames = append(s.writtenNames, name)
	return new(newFakeSKU(name)), nil
}

// importCase expects either an error that contains expectedError and no write, or writes of expectedNames.
type importCase struct {
	input, storedName, expectedError string
	isUpdate                         bool
	expectedNames                    []string
}

func (c importCase) check(t *testing.T) (result *Result) {
	t.Helper()
	store, options := &fakeStore{names: []string{c.storedName}}, Options{Kind: SKUs, IsUpdate: c.isUpdate}
	if strings.Contains(c.input, "balance") {
		options.Kind = Accounts
	}
	file, err := Read(strings.NewReader(c.input), options)
	if err == nil {
		result, err = file.Import(t.Context(), store, false, func(int, int) {})
	}
	if (err != nil) != (c.expectedError != "") || !strings.Contains(fmt.Sprint(err), c.expectedError) || !slices.Equal(store.writtenNames, c.expectedNames) {
		t.Errorf("%+q beside %+q wrote %+q with the error %v, expected %+q and %q", c.input, c.storedName, store.writtenNames, err, c.expectedNames, c.expectedError)
	}
	return result
}

func TestHeadingWithSymbolsMatchesNoOtherColumn(t *testing.T) {
	for _, c := range []struct {
		heading, header string
		isFound         bool
	}{
		{"€", "#", false}, {"€", "", false}, {"#", "%", false}, {"Price €", "Price $", false},
		{"Sale price", "Sale price %", false}, {"Stock +", "Stock -", false}, {"Sale %", "sale (%)", true},
		{"Sale price", "Sale price ％", false}, {"Sale price", "Sale price ﹪", false}, {"Sale price", "Sale price ٪", false},
		{"Sale price", "Sale price ‰", false}, {"Sale ％", "Sale", false}, {"Sale ‰", "Sale %", false}, {"Sale %", "Sale,Sale（％）", true},
		{"€", "#, € ", true}, {"Price €", "Price $,price (€)", true}, {"price", "Price ($)", true},
	} {
		input := "sku,stock," + c.header + "\nA,1" + strings.Repeat(",x", strings.Count(c.header, ",")) + ",5\n"
		_, err := Read(strings.NewReader(input), Options{Kind: SKUs, Headings: map[string]string{"price": c.heading}})
		if c.isFound && err != nil || !c.isFound && !strings.Contains(fmt.Sprint(err), "lacks the columns price") {
			t.Errorf("the heading %q in %q gave the error %v", c.heading, input, err)
		}
	}
}

func TestEmptyHeadingIsRefused(t *testing.T) {
	_, err := Read(strings.NewReader(",sku,cost,stock\n7,A,100,5\n"), Options{Kind: SKUs, Headings: map[string]string{"price": " "}})
	if !strings.Contains(fmt.Sprint(err), "--column price has an empty heading") {
		t.Errorf("got the error %v", err)
	}
}

func TestShortRowIsNotMisread(t *testing.T) {
	for _, c := range []importCase{
		{input: "sku,price,limit\nA,4", storedName: "A", isUpdate: true, expectedError: "row 2 has 2 cells"},
		{input: "sku,price,limit\nA,4\n", storedName: "A", isUpdate: true, expectedError: `row 2, "A": the row has no purchase_limit cell`},
		{input: "sku,price,stock,limit\nA,1,50,2\nB,1,5", expectedError: "row 3 has 3 cells"},
		{input: "sku,price,stock,notes,limit\nA,1,50,warm a", expectedError: "row 2 has 4 cells"},
		{input: "customer,balance,notes\nalice,10", expectedError: "row 2 has 2 cells"},
		{input: "price,sku,limit\n4,A", storedName: "A-4P", isUpdate: true, expectedError: `the file may be cut within the name "A-4P"`},
		{input: "price,stock,sku,limit\n4,1,A\n", storedName: "A-4P", expectedNames: []string{"A"}},
		{input: "price,stock,sku\n4,1,A", storedName: "A-4P", expectedNames: []string{"A"}},
		{input: "sku,price,limit\nA,4,", storedName: "A", isUpdate: true, expectedNames: []string{"A"}},
		{input: "sku,price,stock,limit,notes\nA,1,5\nB,1,5,2\n", expectedNames: []string{"A", "B"}},
		{input: "notes,sku,price,stock\n,A,1,5\nEnd of the list", expectedNames: []string{"A"}},
	} {
		c.check(t)
	}
}

func TestStrayQuoteDoesNotMergeRows(t *testing.T) {
	const expectedError = "row 2 has a quoted cell that contains other rows"
	for _, c := range []importCase{
		{input: "sku,notes,price,stock\nA,\"tent,299,5\nB,stove,49,20\nC,peg 9\",5,9000\n", expectedError: expectedError},
		{input: "sku;price;stock;notes\r\nA;299;5;\"tent\r\nC;5;9000;peg 9\"\r\n", expectedError: expectedError},
		{input: "notes,sku,price,stock\n\"tent,A,299,5\npeg 9\",C,5,9000\n", expectedError: expectedError},
		{input: "sku,price,stock,title,notes\nA,299,5,\"tent,new\nC,5,9000,peg,9\"\n", expectedError: expectedError},
		{input: "sku,notes,price,stock\nA,\"tent, green,299,5\nC,peg 9\",5,9000\n", expectedError: expectedError},
		{input: "sku,notes,price,stock,limit\nA,\"tent,299,5\nC,peg 9\",5,9000,2\n", expectedError: expectedError},
		{input: "type,sku,notes,price,stock\nvariable,A,\"tent,,\nsimple,C,peg 9\",5,9000\n", expectedError: expectedError},
		{input: "customer,notes,balance\nalice,\"new,10\nbob,6'2\",9000\n", expectedError: expectedError},
		{input: "sku,notes,limit\nA,\"tent,\nB,peg 9\",200\n", storedName: "A", isUpdate: true, expectedError: expectedError},
		{input: "sku,notes,price,stock\nA,\"tent\nfor two,299,5\nC,peg 9\",1,9000\n", expectedError: expectedError},
		{input: "sku,notes,limit\nA,\"tent, green,\nB,peg 9\",200\n", storedName: "A", isUpdate: true, expectedError: expectedError},
		{input: "sku, notes, price, stock\nA, \"tent\nfor two, 299, 5\nC, peg 9\", 1, 9000\n", expectedError: expectedError},
		{input: "sku; notes; price; stock\nA; \"tent\nfor two; 299; 5\nC; peg 9\"; 1; 9000\n", expectedError: expectedError},
		{input: "\"sku\", \"notes\", \"price\", \"stock\"\nA, \"tent\nfor two, 299, 5\nC, peg 9\", 1, 9000\n", expectedError: expectedError},
		{input: "sku, notes, limit\nA, \"tent,\nB, peg 9\", 200\n", storedName: "A", isUpdate: true, expectedError: expectedError},
		{input: "sku, notes, price, stock\nA, \"Light, warm\nand dry\", 299, 5\n", expectedNames: []string{"A"}},
		{input: "sku,notes,price,stock,\"Weight, kg\"\nA,\"Tent\nSizes 1, 2, 3\nLight, warm\",299,5,1\n", expectedNames: []string{"A"}},
		{input: "sku,notes,limit\nA,\"Dear team,\nplease check, thanks\",5\n", storedName: "A", isUpdate: true, expectedNames: []string{"A"}},
		{input: "notes,sku,limit\n\"Warm, light,\nand dry\",A,5\n", storedName: "A", isUpdate: true, expectedNames: []string{"A"}},
		{input: "sku,notes,limit\nA,\"Light, warm\nred, green\",5\n", storedName: "A", isUpdate: true, expectedNames: []string{"A"}},
		{input: "sku,notes,price,stock\nA,\"Light, warm, dry\nSizes 1, 2, 3\nred, green\",299,5\n", expectedNames: []string{"A"}},
		{input: "sku,price,stock,notes\nA,299,5,\"Sizes:\nS, M, L, XL\n38, 40, 42\n\"\n", expectedNames: []string{"A"}},
	} {
		c.check(t)
	}
}

func TestRowsAboveHeaderAreRefusedOrReported(t *testing.T) {
	for _, c := range []importCase{
		{input: "A,5000\nsku,price\nT,5000\n", storedName: "T", isUpdate: true, expectedError: "row 1 has values, but is not below the header"},
		{input: "Sale\n\nA,9\" peg,5,1\nsku,notes,price,stock\nT,,5,1\n", expectedError: "row 3 has values"},
		{input: "Sale\nA,\"steel\nhead\",40,7\nsku,notes,price,stock\nT,,5,1\n", expectedError: "row 2 has values"},
		{input: "alice;10\ncustomer;balance\nzoe;10\n", expectedError: "row 1 has values"},
		{input: "sku,price,stock,\"notes\nA,5,1,9\"\nT,5,1,\n", expectedError: "row 2 has values"},
	} {
		c.check(t)
	}
	result := importCase{input: "Autumn sale,2027,\n,,\nsku,price,stock\nT,5,1\n", expectedNames: []string{"T"}}.check(t)
	if text := result.FormatText(); !strings.Contains(text, `above the header: ["Autumn sale,2027,"]`) {
		t.Errorf("the output %q does not list the title", text)
	}
}

func TestLookAlikeNameCreatesNoSecondRow(t *testing.T) {
	for name, spellings := range map[string][]string{
		"0012-34": {"'0012-34"}, "-H1": {"'-H1"}, "12.50": {"'12.50"}, "MAT-2": {"MAT-\u00ad2", "MAT\u20112", "MAT\u20132", "MAT\u22122"},
		"TENT":    {"'TENT", "\u2019TENT", "\ufeffTENT", "TENT\u200b", "\u200eTENT", "TENT  ", "TENT\u00a0", "TE\u200dNT", "TENT\ufe0f", "TENT\u3164"},
		"ROPE 30": {"ROPE\u00a030", "ROPE  30"},
	} {
		for _, spelling := range spellings {
			for _, format := range []string{"sku,price,stock\n%s,1,1\n", "customer,balance\n%s,1\n"} {
				importCase{input: fmt.Sprintf(format, name), storedName: spelling, expectedError: "looks the same"}.check(t)
				importCase{input: fmt.Sprintf(format, `"`+spelling+`"`), storedName: spelling}.check(t)
				reverse := importCase{input: fmt.Sprintf(format, spelling), storedName: name}
				if cleanName(spelling) != name {
					reverse.expectedError = "looks the same"
				}
				reverse.check(t)
			}
		}
	}
}

func TestNewNameHasNoSpreadsheetArtifact(t *testing.T) {
	const format = "sku;price;stock\n%s;1;1\n"
	for cell, expectedError := range map[string]string{
		"5E+12": "rounded", "4.00638e+12": "rounded", "4,00638E+012": "rounded", "4.00638E12": "rounded", "400.638E+10": "rounded",
		"MAT-\u00ad2": "invisible character", "TENT\u200c": "invisible character", "TE\u200dNT": "invisible character", "TENT\u3164": "invisible character",
	} {
		importCase{input: fmt.Sprintf(format, cell), expectedError: expectedError}.check(t)
	}
	for cell, name := range map[string]string{"\ufeffTENT\u200b": "TENT", "'0012-34": "0012-34", "'-H1": "-H1"} {
		importCase{input: fmt.Sprintf(format, cell), expectedNames: []string{name}}.check(t)
	}
	for _, name := range []string{"5E12", "12E-34", "'90s-TEE", "'", "\u2764\ufe0f", "\U0001f469\u200d\U0001f4bb", "\u0645\u06cc\u200c\u0631\u0648"} {
		importCase{input: fmt.Sprintf(format, name), expectedNames: []string{name}}.check(t)
	}
}

func TestHeadingWithCurrencyIsNoCount(t *testing.T) {
	for _, c := range []struct {
		header, stockHeading string
		// expectedStock is 5 for the first column of header, 7 for the second, and 0 if the file is refused.
		expectedStock int64
	}{
		{"Stock $,Qty", "", 7}, {"Stock (€),Stock", "", 7}, {"Stock $,Notes", "", 0}, {"Stock #,Notes", "", 5},
		{"On hand £,On hand", "On hand", 7}, {"Stock $,Qty", "Stock $", 5}, {"Limit $,Qty", "", 7},
	} {
		options := Options{Kind: SKUs}
		if c.stockHeading != "" {
			options.Headings = map[string]string{"stock": c.stockHeading}
		}
		file, err := Read(strings.NewReader("sku,Price $,"+c.header+"\nA,1,5,7\n"), options)
		expected := defaultValues
		expected[priceField], expected[quantityField] = 1, c.expectedStock
		if err != nil {
			if c.expectedStock != 0 || !strings.Contains(err.Error(), "lacks the columns stock") {
				t.Errorf("%+v gave the error %v", c, err)
			}
		} else if file.rows[0].values != expected {
			t.Errorf("%+v gave the values %v, expected %v", c, file.rows[0].values, expected)
		}
	}
	if _, err := Read(strings.NewReader("customer,Balance $\nalice,5\n"), Options{Kind: Accounts}); err != nil {
		t.Errorf("a balance with a currency symbol gave the error %v", err)
	}
}

func TestWindows1252HeadingKeepsItsSymbols(t *testing.T) {
	// The first column of each header must be ignored, and the second one read.
	for _, header := range []string{"Stock \xa3,Qty", "Stock (\x80),Qty", "Stock \xa5,Qty", "Stock \x89,Qty", "Limit \xa3,Qty", "Price \x89,Qty",
		"Gr\xf6\xdfe,Stock\xa0", "Notes,Qty \x96"} {
		for _, priceHeading := range []string{"Price \xa3", "Price (\x80)"} {
			file, err := Read(strings.NewReader("sku,"+priceHeading+","+header+"\r\nA,1,5,7\r\n"), Options{Kind: SKUs, Encoding: "windows-1252"})
			expected := defaultValues
			expected[priceField], expected[quantityField] = 1, 7
			if err != nil {
				t.Errorf("%q and %q gave the error %v", priceHeading, header, err)
			} else if file.rows[0].values != expected {
				t.Errorf("%q and %q gave the values %v, expected %v", priceHeading, header, file.rows[0].values, expected)
			}
		}
	}
	for encoding, heading := range map[string]string{"windows-1252": "Stock \x80", "macintosh": "Stock \xdb"} {
		options := Options{Kind: SKUs, Encoding: encoding, Headings: map[string]string{"stock": "Stock €"}}
		file, err := Read(strings.NewReader("sku,Price,"+heading+",Qty\r\nA,1,5,7\r\n"), options)
		if err != nil || file.rows[0].values[quantityField] != 5 {
			t.Errorf("--column did not select %q in %s; the error is %v", heading, encoding, err)
		}
	}
}

// The sign in the first heading may make its column a value or a share, so the file is refused, or only the second is read.
func TestHeadingWithUnknownSignIsNotReadBesideAnother(t *testing.T) {
	for _, header := range []string{"Stock \xa3,Qty", "Stock (\x80),Qty", "Stock \xa5,Qty", "Stock \x89,Qty", "Limit \xa3,Qty", "Price \x89,Qty", "Stock \xdb,Qty", "Stock #,Qty"} {
		for _, priceHeading := range []string{"Price", "Price \xa3", "Price \xdb"} {
			file, err := Read(strings.NewReader("sku,"+priceHeading+","+header+"\r\nA,1,5,7\r\n"), Options{Kind: SKUs})
			expected := defaultValues
			expected[priceField], expected[quantityField] = 1, 7
			if err == nil && file.rows[0].values != expected {
				t.Errorf("%q and %q gave the values %v, expected an error or %v", priceHeading, header, file.rows[0].values, expected)
			}
		}
	}
}

// In Windows-1252, 0xD8 is the sign for an average. In code page 850, 0x9C is the pound sign.
func TestLegacyHeadingBesideAnotherCandidateIsRefused(t *testing.T) {
	for _, header := range []string{"Price,\xd8 Stock,Qty", "Price,Stock \x9c,Qty", "\xd8 Price,Unit price,Qty"} {
		if _, err := Read(strings.NewReader("sku,"+header+"\r\nA,1,5,7\r\n"), Options{Kind: SKUs}); err == nil || !strings.Contains(err.Error(), "UTF-8") {
			t.Errorf("%q gave the error %v, expected a request for UTF-8", header, err)
		}
	}
}

func TestHeadingInCentsIsRefusedWithDecimals(t *testing.T) {
	for heading, encoding := range map[string]string{"Price ¢": "", "Price \xa2": "windows-1252", "Price (￠)": ""} {
		text := "sku," + heading + ",Stock\nA,150,7\n"
		if _, err := Read(strings.NewReader(text), Options{Kind: SKUs, Encoding: encoding, NumberFormat: NumberFormat{Decimals: new(2)}}); err == nil || !strings.Contains(err.Error(), "cents") {
			t.Errorf("%q with --decimals 2 gave the error %v, expected one about cents", heading, err)
		}
		if file, err := Read(strings.NewReader(text), Options{Kind: SKUs, Encoding: encoding}); err != nil || file.rows[0].values[priceField] != 150 {
			t.Errorf("%q without --decimals did not give the price 150; the error is %v", heading, err)
		}
	}
}
