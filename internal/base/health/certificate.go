package health

import (
	"github.com/prometheus/client_golang/prometheus"

	"larkspur/internal/base/auth"
)

// CertificateGauges returns the metrics of a node's certificate, or none if it has none. They say no more than the
// certificate does, which a listener shows to anyone.
func CertificateGauges(credentials *auth.Credentials) []prometheus.Collector {
	if !credentials.HasCertificate() {
		return nil
	}
	expiry := func() float64 {
		_, until := credentials.Validity()
		return float64(until.Unix())
	}
	life := func() float64 {
		from, until := credentials.Validity()
		return until.Sub(from).Seconds()
	}
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "larkspur_certificate_expiry_timestamp_seconds", Help: "When the first certificate in this node's chain expires.",
		}, expiry),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "larkspur_certificate_life_seconds", Help: "How long that certificate is valid in all.",
		}, life),
	}
}
