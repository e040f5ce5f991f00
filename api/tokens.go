package api

// RevokedTokens is the reply of GET /api/v1/admin/tokens/revoked.
type RevokedTokens struct {
	// IDs are those of the revoked tokens and senders' certificates, sorted.
	IDs []string `json:"ids"`
}
