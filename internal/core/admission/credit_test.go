package admission

import (
	"testing"
	"time"
)

func TestIdleCreditShedsOneRequestSoonAfterLimit(t *testing.T) {
	var credit Credit
	now := time.Unix(1000, 0)
	credit.Limit(now)
	if !credit.ShedRequest(now) {
		t.Error("the first request is not shed")
	}
	if credit.ShedRequest(now) {
		t.Error("the second request is shed")
	}
	credit.Limit(now)
	if credit.ShedRequest(now.Add(clientTimeout)) {
		t.Errorf("a request after %v is shed", clientTimeout)
	}
}
