package metrics

import (
	"bytes"
	"time"
)

// WriteCertificateExpiry writes the end of a certificate chain's validity.
func WriteCertificateExpiry(output *bytes.Buffer, certificate string, notAfter time.Time) {
	f := StartFamily(output, "checkoutdb_certificate_expiry_timestamp_seconds", "gauge", "Unix time at which a certificate chain expires.")
	f.WriteSample(notAfter.Unix(), FormatLabel("certificate", certificate))
}
