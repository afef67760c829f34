package importer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJSONKeyAndValueBytesOfAnotherTypeAreRefused(t *testing.T) {
	for record, expected := range map[string]string{
		`{"key": {"0": "a", "1": "b"}, "value": {"0": 100, "1": 200}}`: `line 2: "key" is an object`,
		`[{"key": {"S": "a"}, "value": {"N": "100"}}]`:                 `line 2: "key" is an object`,
		`{"key": ["a", "b"], "value": [100, 200]}`:                     `line 2: "key" is an array`,
		`{"key": false, "value": 100}`:                                 `line 2: "key" is a boolean`,
		`{"key": "a", "valueBytes": true}`:                             `line 2: "valueBytes" is a boolean`,
		`{"key": "a", "valueBytes": 1234}`:                             `line 2: "valueBytes" is a number`,
	} {
		_, err := readAllRecords("\n"+record, InputOptions{IsVerbatim: true})
		require.ErrorContains(t, err, expected)
	}
}

func TestFieldThatAnExporterHasAlteredIsRefusedUnlessVerbatim(t *testing.T) {
	for text, expected := range map[string]string{
		"\n" + `{"key": "a", "value": {"N": "100"}}`:                    "a database's notation",
		"\n" + `{"key": "a", "value": {"$numberLong": "100"}}`:          "a database's notation",
		"\n" + `{"key": "a", "value": {"type": "Buffer", "data": [1]}}`: "a database's notation",
		"key,value\na,100\x1a":                                          `control character '\x1a' at byte 3`,
		"key,value\na,sword" + strings.Repeat("\x00", 3000):             `control character '\x00' at byte 5`,
		"key,value\n\x1b[32ma\x1b[0m,1":                                 "control character",
		"key,value\na,sword\r\r\n":                                      "ends with a space",
		"key,value\na,sword\u00a0":                                      "ends with a space",
		"key,value\na\u200b,1":                                          "invisible character",
		"key,value\na,\u200e100":                                        "invisible character",
		"key,value\n---,-----":                                          "a line of dashes",
		"| key | value |\n|:----|------:|":                              "a line of dashes",
		"key,value\na,NULL":                                             "stands for a missing value",
		"key,value\n\\N,1":                                              "stands for a missing value",
		"key,value\na,#REF!":                                            "a failed formula",
		"key,value\n7.65612E+16,1":                                      "floating-point number",
		"key,value\n1234.0,1":                                           "floating-point number",
		"key,value\na,\\x89504e47":                                      "literal of binary data",
		"key,value\na,b'100'":                                           "literal of binary data",
		"key,valueBytes\na,89504E470D0A1A0A":                            "is hexadecimal",
		"\n" + `{"key": "a", "valueBytes": "89504e470d0a1a0a"}`:         "is hexadecimal",
		"key,value\n" + `"=""007""",1`:                                  "is a spreadsheet's formula",
		"key,value\na,undefined":                                        "stands for a missing value",
		"key\tvalue\n\"a\"\t1":                                          "the quotes around",
		"key,valueBytes\na,0x89504e":                                    "is hexadecimal",
		"key\tvalue\na\tfirst\\nsecond":                                 "backslash escape",
		"key\tvalue\na\t\"Excalibur\"":                                  "the quotes around",
		"key|value\na|\"Well, well\"":                                   "the quotes around",
	} {
		_, err := readAllRecords(text, InputOptions{})
		require.ErrorContains(t, err, "line 2: ", text)
		require.ErrorContains(t, err, expected)
		records, err := readAllRecords(text, InputOptions{IsVerbatim: true})
		require.NoError(t, err)
		require.Len(t, records, 1)
	}
}

func TestFieldThatOnlyResemblesAnAlteredOneIsStored(t *testing.T) {
	for text, expected := range map[string]string{
		`{"key": "a", "value": {"N": "north", "S": "south"}}`:    `{"N":"north","S":"south"}`,
		"key,value\na,\"Excalibur\"":                             "Excalibur",
		"key,value\na,C:\\new":                                   `C:\new`,
		"key,value\na,\"first\tsecond\n\"":                       "first\tsecond\n",
		"key,value\na,NULL sword":                                "NULL sword",
		"key,value\na,--":                                        "--",
		"key,value\na,1,":                                        "1",
		"key,valueBytes\na,AAAAAAAAAAAAAAAA":                     strings.Repeat("\x00", 12),
		"\"key\"\t\"value\"\n\"a\"\t\"Excalibur\"":               "Excalibur",
		"key,valueBytes\na,AAAAAAAAAAAAAAA1":                     strings.Repeat("\x00", 11) + "5",
		`{"key": "a", "valueBytes": "0x000000", "version": "1"}`: "\xd3\x1d\x34\xd3\x4d\x34",
		"key\tvalue\na\t" + `"{""name"": ""a""}"`:                `{"name": "a"}`,
		"key\tvalue\na\t" + `"{""text"": ""1\n2""}"`:             `{"text": "1\n2"}`,
		"\"key\"\t\"value\"\n\"a\"\t" + `"C:\new"`:               `C:\new`,
		"key\tvalue\na\t\"Well, well\"":                          "Well, well",
		"key|value\na|\"\"\"Excalibur\"\"\"":                     `"Excalibur"`,
	} {
		records, err := readAllRecords(text, InputOptions{})
		require.NoError(t, err, text)
		require.Equal(t, []Record{{"a", []byte(expected)}}, records)
	}
}

func TestQuotesAreFoundBeyondTheFirstBuffer(t *testing.T) {
	_, err := readAllRecords("key|value\r\n"+strings.Repeat("a|\"b|c\"\r\n\r\n", bufferBytes)+`a|"b"`, InputOptions{})
	require.ErrorContains(t, err, "line 131074: the quotes around")
}

func TestUnquotedDelimiterBeforeAnIgnoredColumnIsRefused(t *testing.T) {
	_, err := readAllRecords("key,value,note\na,1,000,\n", InputOptions{IgnoresUnknownFields: true, IsVerbatim: true})
	require.ErrorContains(t, err, "line 2: the row has 4 cells, and the header has 3")
}

func TestPlaceholdersAndAmountsOfOtherLocalesAreRefused(t *testing.T) {
	for _, value := range []string{"#WERT!", "#NV", "#VALEUR!", "#¡VALOR!", "#Н/Д", "#ИМЯ?", "Err:502", "-", "–", "n/a", "inf", "-Infinity", "None", "CAD 100", "1,000CAD", "1 000 €/100g"} {
		_, err := readAllRecords("key;value\na;"+value+"\n", InputOptions{})
		require.ErrorContains(t, err, "line 2: value", value)
	}
	for _, value := range []string{"#FF00AA", "#1", "#general", "none", "information", "E", "-a"} {
		_, err := readAllRecords("key;value\na;"+value+"\n", InputOptions{})
		require.NoError(t, err)
	}
}

func TestTextInAFieldOfIntegersIsRefusedUnlessVerbatim(t *testing.T) {
	const rows = "key,value\n{a}/balance,1\n{a}/name,7\n{b}/balance,-2\n{b}/name,Bo\n{c}/balance,3 gold\n{c}/name,8\n{d}/name,9\n{e}/name,10\n{f}/name,Fay\n" +
		"{a}/item/1,1\n{b}/item/1,1\n{c}/item/1,1\n{d}/item/1,sword\n"
	for _, value := range []string{"k.A.", "12.5", "MXN 100", "99999999999999999999"} {
		text := rows + "{d}/balance," + value + "\n"
		_, err := readAllRecords(text, InputOptions{})
		require.ErrorContains(t, err, `line 15: value "`+value+`" is no 64-bit integer, unlike those of all earlier keys that end in "/balance"`)
		records, err := readAllRecords(text, InputOptions{IsVerbatim: true})
		require.NoError(t, err)
		require.Len(t, records, 14)
	}
}
