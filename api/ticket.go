package api

// A POST to TicketPath gives a ticket, as the Message of an AdminReply. An admin request that has
// it in TicketHeader is refused unless it begins within 15 seconds, and undoes no change made since.
const (
	TicketPath   = "/api/v1/admin/ticket"
	TicketHeader = "Shardlight-Ticket"
)
