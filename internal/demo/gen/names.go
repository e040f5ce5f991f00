package gen

import "strings"

// These lists are where most text beyond ASCII comes from. Draws favour the start of a list.
const (
	places = "Rotterdam|Hamburg|Malmö|Antwerp|Chicago|São Paulo|Felixstowe|Gdańsk|Memphis|Lyon|Düsseldorf|Valencia|Mumbai|上海|Oakland|Zürich|" +
		"Milan|Montréal|Leipzig|İzmir|Savannah|Łódź|Dublin|横浜|Porto|Київ|Le Havre|부산|Singapore|Πειραιάς|Bogotá|Durban|Hải Phòng|Plzeň|" +
		"Long Beach|Göteborg|แหลมฉบัง|Constanța|Santos|جدة|A Coruña|Алматы|Reykjavík|חיפה|Busan|Tromsø|चेन्नई|Győr|Tangier|Klaipėda"
	streets = "Harbour Road|Hauptstraße|Station Street|Rue de l'Église|Kerkstraat|Avenida São João|Mill Lane|ulica Długa|Via Roma|Calle Peñalver|" +
		"Østergade|中山路|Market Square|İstiklal Caddesi|вулиця Січових Стрільців|Nádražní"
	remarks = "left at reception|nobody at home|Empfänger nicht angetroffen|gate code didn’t work|colis abîmé, refusé à la livraison|signed by a neighbour|" +
		"dirección incompleta|all good 👍|不在のため持ち帰りました|dock closed — back at 14:00|получатель не отвечает|已放入快递柜|przesyłka uszkodzona|" +
		"경비실에 맡겼습니다|thanks ❤️|تم التسليم"
)

var (
	// Some systems send names decomposed, as the last of each list is.
	givenNames = strings.Fields("Anna James Maria José David Wei Sarah Jürgen Priya Tom Zoë Ahmed Emma François Olga Lucas Søren Fatima Chloé Daniel " +
		"Łukasz Mia Ayşe Noah Inês Ravi Björn Laura Jiří Omar Siobhán Kenji Małgorzata Ivan Thảo Grace Ömer Pablo Þóra Rene\u0301e")
	familyNames = strings.Fields("Smith Müller Jansen García Chen Patel Brown Novak Rossi Lefèvre Kim O'Brien Silva Kowalski Yılmaz Nguyễn Johnson Weiß " +
		"Okafor Peña Andersson Dvořák Khan Sørensen Tanaka Gonçalves Meyer Wójcik Taylor Öztürk Cohen Horváth Dubois Popescu Mäkinen Ali Šimić Walker Ferna\u0301ndez")
	otherScriptNames = strings.Split("王伟|Ольга Иванова|佐藤 花子|김민준|李娜|Дмитро Шевченко|Γιώργος Παπαδόπουλος|محمد الأحمد|สมชาย ใจดี|נועה לוי|अनिल शर्मा|鈴木 一郎", "|")
)

func (w *writer) person() {
	if w.below(10) == 0 {
		w.put(pick(&w.random, otherScriptNames))
		return
	}
	w.putAll(pick(&w.random, givenNames), " ", pick(&w.random, familyNames))
}
