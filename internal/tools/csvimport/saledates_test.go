package csvimport

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

func checkReadError(t *testing.T, input, expectedError string) {
	t.Helper()
	_, err := Read(strings.NewReader(input), Options{Kind: SKUs, NumberFormat: NumberFormat{Decimals: new(2)}, Headings: map[string]string{"price": "price"}})
	if (err == nil) != (expectedError == "") || !strings.Contains(fmt.Sprint(err), expectedError) {
		t.Errorf("%q gave the error %v, expected %q", input, err, expectedError)
	}
}

func TestFutureDateOfIgnoredSaleIsRefusedUnderAnyHeading(t *testing.T) {
	for _, heading := range []string{"sale_price_effective_date", "Sale date", "SALESTARTDATE", "Sale price ending", "Last sale date", "Valid till", "Gültig ab", ""} {
		for _, layout := range []string{
			time.DateOnly, time.RFC3339, "2020-01-01T09:00Z/2006-01-02T15:04Z", "2006/1/2", "2006年1月2日", "02.01.2006 15:04", "1/2/2006", "2 January 2006", "Jan 2, 2006",
		} {
			format := "sku,price,stock,Sale price," + heading + "\na,9,1,5,%q\nb,9,1,,\n"
			checkReadError(t, fmt.Sprintf(format, time.Now().AddDate(2, 0, 0).Format(layout)), "row 2 schedules a sale")
			if heading != "SALESTARTDATE" {
				checkReadError(t, fmt.Sprintf(format, time.Now().AddDate(-2, 0, 0).Format(layout)), "")
			}
		}
	}
}

func TestSaleThatHasNotEndedIsRefused(t *testing.T) {
	for _, columns := range []string{
		"special_price,special_price_to_date\na,9,1,5,2/1/68",
		"Sale price (EUR),Sale date\na,9,1,5,2999-02-01",
		"Sale price,SALESTARTDATE,SALEENDDATE\na,9,1,5,2020-02-01,",
		"Sale price,Sale date\na,9,1,5,46419",
		"sale_price,date_on_sale_to\na,9,1,9," + time.Now().Format(time.DateOnly) + "T23:59:59",
		"Variant Sale Price,Sale date\na,9,1,5,2999-02-01",
		"sale_price,date_on_sale_to\na,9,1,9,2999-02-01T23:59:59",
		"Sale price,Sale ends\na,9,1,5,Friday",
		"Sale price,Sale period\na,9,1,5,2020-02-01 - " + time.Now().Format(time.DateOnly),
		"Sale price,Sale date\na,9,1,5,2999-02-01\nb,9,1,,2020-02-01",
	} {
		checkReadError(t, "sku,price,stock,"+columns+"\n", "row 2 schedules a sale")
	}
}

func TestOtherDatesBesideSalePriceAreIgnored(t *testing.T) {
	today := time.Now().Format(time.DateOnly)
	for _, columns := range []string{
		"sale_price,sale_price_effective_date,expiration_date,availability_date\na,9 USD,1,5 USD,,2999-01-01,2999-01-01",
		"special_price,special_price_from_date,special_price_to_date,new_to_date,updated_at\na,9,1,5,2/1/20,2/5/20,2999-01-01," + today,
		"Compare at price,Launch\na,9,1,12,2999-01-01",
		"Sale price,Restock\na,9,1,5,2999-01-01\nb,9,1,,2999-01-01",
		"Sale price,Last sale date\na,9,1,5," + today + "\nb,9,1,,2020-01-01",
		"Sale price,Last sale date,Special instructions to packer,Sales to date\na,9,1,5,never,Fragile,12",
		"Sale price,Sale ends\na,9,1,,2999-01-01",
		"sale_price,Last sale\na,9,1,9," + time.Now().Format("01/02/2006"),
		"Sale price,Sale vendor,total_sales,Version,GTIN\na,9,1,5,Acme,46419,1.2.60,2099020112345",
	} {
		checkReadError(t, "sku,price,stock,"+columns+"\n", "")
	}
}

func TestAmountMustMatchCodeOfCurrencyColumn(t *testing.T) {
	for amount, codes := range map[string]struct{ same, other string }{
		"9 kr": {"NOK", "PLN"}, "9 zł": {"PLN", "kr"}, "Fr. 9": {"CHF", "CZK"}, "CA$9": {"CAD", "USD"}, "9 $ CA": {"C$", "AUD"},
		"R$9": {"BRL", "MXN"}, "$9 USD": {"US$", "CAD"}, "NT$9": {"TWD", "HKD"}, "9円": {"JPY", "CNY"}, "Rs 9": {"PKR", "IDR"}, "$9": {"CAD", "EUR"},
	} {
		const format = "sku,stock,price,Currency\na,1,%s,%s\n"
		checkReadError(t, fmt.Sprintf(format, amount, codes.same), "")
		checkReadError(t, fmt.Sprintf(format, amount, codes.other), "one currency")
	}
}

func TestColumnOfCurrencyNamesOrNumbersHasOneValue(t *testing.T) {
	for _, c := range []struct{ heading, first, second, expectedError string }{
		{"Currency ID", "EUR", "JPY", "one currency"}, {"Credit currency", "EUR", "JPY", "one currency"},
		{"Currency", "Euro", "Japanese Yen", "one currency"}, {"Currency name", "Japanese Yen", "EUR", "one currency"}, {"currency_code", "978", "392", "one currency"},
		{"Currency", "US Dollar", "us dollar", ""}, {"Currency", "EUR", "€", ""}, {"Currency", "EUR", "n/a", ""}, {"currency_code", "978", "", ""},
		{"currency", "EUR", "NULL", ""}, {"currency", `\N`, "EUR", ""}, {"currency_id", "1", "nan", ""}, {"Multi-currency", "Yes", "No", ""},
		{"Weight in local currency", "12", "13", ""}, {"Currency rate", "1.1", "1.2", ""}, {"Currency position", "before", "after", ""},
	} {
		checkReadError(t, fmt.Sprintf("sku,stock,price,%s\na,1,9,%s\nb,1,9,%s\n", c.heading, c.first, c.second), c.expectedError)
	}
}

func TestShortYearOrForeignMonthIsRefusedUnderAnyHeading(t *testing.T) {
	for _, date := range []string{
		"1/2/YY", "02.01.YY", "02-Jan-YY", "2 Jan YY", "3. März 20YY", "3. Okt. 20YY", "1er février 20YY", "3 juillet 20YY", "3 août 20YY",
		"3 de enero de 20YY", "3 de outubro de 20YY", "3 maggio 20YY", "3 mei 20YY", "3 października 20YY", "3 декабря 20YY", "3 Şubat 20YY",
	} {
		for yearCount, expectedError := range map[int]string{2: "row 2 schedules a sale", -2: ""} {
			cell := strings.Replace(date, "YY", time.Now().AddDate(yearCount, 0, 0).Format("06"), 1)
			checkReadError(t, "sku,price,stock,Sale price,Valid till\na,9,1,5,"+cell+"\nb,9,1,,\n", expectedError)
		}
	}
}

// These cells are those of a column of restock dates, which TestOtherDatesBesideSalePriceAreIgnored must accept.
func TestSaleDatesAlsoInUndiscountedRowsAreIgnoredAsExpected(t *testing.T) {
	const input = "sku,price,stock,Sale price,Valid till\na,9,1,5,2999-01-01\nb,9,1,,2999-01-01\n"
	_, err := Read(strings.NewReader(input), Options{Kind: SKUs, NumberFormat: NumberFormat{Decimals: new(2)}, Headings: map[string]string{"price": "price"}})
	knownissue.ExpectFailure(t, knownissue.Deterministic, err == nil, "the file was accepted without its dated sale")
}

func TestNamesAndSizesAreNotReadAsDates(t *testing.T) {
	const format = "sku,price,stock,Sale price,Name\na,9,1,5,%q\nb,9,1,,Tent\n"
	shortYear := time.Now().AddDate(3, 0, 0).Format("06")
	for expectedError, cells := range map[string][]string{
		"": {
			"4 Outdoor YY L dry bags", "2 Sets YY pcs", "6 Magnets YY mm", "12 Markers, YY cm", "10-12-YY", "2 Sets YY", "6 Markers 20YY",
			"2 Set YY pcs", "Bag 10/12/YY", "Tablet 3rd Gen 20YY", "Lamar 12, 20YY",
		},
		"row 2 schedules a sale": {
			"2 set YY", "10-12-YY 09:00", "1/2/YY 9:00 AM", "02.01.YY, 09:00:00 CET", "1/2/20 - 1/2/YY", "3 Sept. YY", "3 out 20YY",
			"until 20YY-02-01", "until 3 Oct 20YY", "bis 3. Oktober 20YY",
		},
	} {
		for _, cell := range cells {
			checkReadError(t, fmt.Sprintf(format, strings.Replace(cell, "YY", shortYear, 1)), expectedError)
		}
	}
	checkReadError(t, "sku,price,stock,Sale price,Sale date\na,9,1,5,from 10-12-"+shortYear+"\n", "row 2 schedules a sale")
}
