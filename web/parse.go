package web

import "net/http"

func serveParse(w http.ResponseWriter, r *http.Request) { http.NotFound(w, r) }
