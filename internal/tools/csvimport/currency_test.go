package csvimport

import "testing"

func TestMoneyMayNameItsCurrency(t *testing.T) {
	const rejected = -1
	for text, expected := range map[string]int64{
		"12,90 zł": 1290, "12,90zł": 1290, "CHF 12.90": 1290, "CHF\u00a01’212.90": 121290, "12.90 EUR": 1290, "Fr. 12.90": 1290, "Fr.50": 5000, "Fr. 12.–": 1200,
		"129,- Kč": 12900, "kr 12,90": 1290, "12,90 kr.": 1290, "R$ 12,90": 1290, "US$12.90": 1290, "12,90 $ CA": 1290, "$12.90 USD": 1290, "$.50": 50, "CHF .50": 50,
		"12k": rejected, "12 M": rejected, "90 ct": rejected, "50p": rejected, "12 DR": rejected, "12 pcs": rejected, "from 12": rejected, "CHF.50": rejected,
		"12 K€": rejected, "1,5 M€": rejected, "K$12": rejected, "12 $ MM": rejected, "12,50 € DR": rejected, "12 $ CR": rejected, "1.290,-": 129000,
		"CHF -12": rejected, "-CHF 12": rejected, "12- zł": rejected, "12 zł 90": rejected, "12 CHF net": rejected, "CHF": rejected,
	} {
		parser := numberParser{NumberFormat: NumberFormat{Decimals: new(2)}}
		actual, err := parser.parseMoney(text)
		if err != nil {
			actual = rejected
		}
		if actual != expected {
			t.Errorf("%q gave %d and the error %v, expected %d", text, actual, err, expected)
		}
	}
}

func TestCurrencyNeedsMajorUnitsAndNeverChanges(t *testing.T) {
	for _, text := range []string{"12 zł", "129,-", "12.–"} {
		if value, err := new(numberParser).parseMoney(text); err == nil {
			t.Errorf("%q gave %d minor units, expected an error", text, value)
		}
	}
	if value, err := (&numberParser{NumberFormat: NumberFormat{Decimals: new(2), DecimalSeparator: "."}}).parseMoney("1.290,-"); err == nil {
		t.Errorf("1.290,- gave %d with a decimal point, expected an error", value)
	}
	parser := numberParser{NumberFormat: NumberFormat{Decimals: new(2)}}
	for i, text := range []string{"1 zł", "2 ZŁ", "3 EUR"} {
		if _, err := parser.parseMoney(text); (err != nil) != (i == 2) {
			t.Errorf("%q gave the error %v", text, err)
		}
	}
}
