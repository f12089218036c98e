package metrics

import (
	"bytes"
	"time"
)

// WriteCertificateExpiry writes the ends of the certificate chains' validity. A zero time means that there is no such chain.
func WriteCertificateExpiry(output *bytes.Buffer, apiExpiry, nodeExpiry time.Time) {
	f := StartFamily(output, "checkoutdb_certificate_expiry_timestamp_seconds", "gauge", "Unix time at which a certificate chain expires.")
	writeExpiry := func(certificate string, expiry time.Time) {
		if !expiry.IsZero() {
			f.WriteSample(expiry.Unix(), FormatLabel("certificate", certificate))
		}
	}
	writeExpiry("api", apiExpiry)
	writeExpiry("node", nodeExpiry)
}
