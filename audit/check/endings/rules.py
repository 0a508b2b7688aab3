"""The rules for client.py. The rank that ends a round's calls records none of them, so the others' results are judged alone."""
import judge


class Judge(judge.Judge):
    def sums(self):
        size = self.job["size"]
        for act in self.acts:
            if act["verb"] == "sum":
                self.counts[f"calls {act['outcome'] or 'unfinished'}"] += 1
            if act["verb"] == "sum" and act["outcome"] == "OK":
                right = 2 ** act["ender"] if act["kind"] == "broadcast" else 2 ** size - 1
                self.rule("B1 D5 D323", "a result is right though another rank has ended the call and taken its memory back", act["values"] == [right],
                          lambda: f"{self.tell(act)}: its {act['kind']} has {act['values']} for {right}, after rank {act['ender']}'s {act['ending']}")

    def buffers(self):
        words = lambda event: lambda: f"rank {event['rank']}'s {event['ending']} in round {event['round']}"
        for event in self.of["ended"]:
            self.rule("D28", "whatever ends calls returns only once they have ended", all(event["ended"]), words(event))
        for event in self.of["looked"]:
            self.rule("B1 D206", "nothing writes memory that its caller has taken back", event["intact"], words(event))

    def causes(self):
        """These callers give cause for any failure."""

    def deadlines(self):
        """They pause each other, which leaves no record."""
