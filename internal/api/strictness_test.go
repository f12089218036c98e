package api

import (
	"bufio"
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"
)

func TestEveryEndpointRefusesUnknownQueryParameter(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	for _, route := range f.server.routes {
		target := regexp.MustCompile(`{\w+}`).ReplaceAllString(route.method+" "+route.path, "x")
		if !route.isStatusPage() {
			f.send(target+"?created_after=2030-01-01", testCart).expectResponse(400, `unknown parameter \"created_after\"`)
		}
	}
	for target, detail := range map[string]string{
		"/v1/orders?limit=1&limit=2":           `\"limit\" 2 times`,
		"/v1/orders?limit=1;group=order-0":     "is malformed",
		"/v1/orders?cursor=%zz":                "is malformed",
		"/v1/orders?Limit=1":                   `\"Limit\"`,
		"/v1/events?group=order-0":             `\"group\"`,
		"/v1/customers/c/orders?group=order-0": `\"group\"`,
		"/readyz?voting=1":                     `voting must be true or false, got \"1\"`,
		"/v1/routing?hosted=yes":               `hosted must be true or false, got \"yes\"`,
	} {
		f.send("GET "+target, "").expectResponse(400, detail)
	}
	expectEqual(t, "calls", 0, f.backend.callCount.Load())
}

func TestAmbiguousRequestIsRefusedAndEndsItsConnection(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	valid := formatRawRequest(checkoutTarget, f.tokens.Admin[0], len(testCart), testCart)
	head, _, _ := strings.Cut(valid, "Idempotency-Key")
	chunks := fmt.Sprintf("%x\r\n%s\r\n0\r\n", len(testCart), testCart)
	for name, rest := range map[string]string{
		"identity coding":   "Idempotency-Key: k\r\nTransfer-Encoding: identity\r\n\r\n",
		"two codings":       "Idempotency-Key: k\r\nTransfer-Encoding: gzip, chunked\r\n\r\n" + chunks + "\r\n",
		"length and chunks": "Idempotency-Key: k\r\nContent-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks + "\r\n",
		"two lengths":       "Idempotency-Key: k\r\nContent-Length: 0\r\nContent-Length: 1\r\n\r\n",
		"key in a trailer":  "Transfer-Encoding: chunked\r\n\r\n" + chunks + "Idempotency-Key: k\r\n\r\n",
	} {
		conn := f.dial()
		_, err := io.WriteString(conn, head+rest+valid)
		requireNoError(t, err)
		reader := bufio.NewReader(conn)
		if err := expectRawResponse(reader, 400, "invalid_request"); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := reader.ReadByte(); err == nil {
			t.Errorf("%s: expected the end of the connection, got another response", name)
		}
		requireNoError(t, conn.Close())
	}
	expectEqual(t, "calls", 0, f.backend.callCount.Load())
}
