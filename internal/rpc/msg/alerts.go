package msg

// The operations of Admin by which gateways run alert rules. Each request and reply is JSON.
const (
	// ExchangeAlertsOperation takes an alert.Offer, and gives an alert.Update.
	ExchangeAlertsOperation = "alerts/exchange"
	// ChangeAlertOperation takes a settings.AlertChange.
	ChangeAlertOperation = "alerts/change"
)
