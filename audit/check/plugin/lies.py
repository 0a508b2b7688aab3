"""A lie for each rule of rules.py. The judge must find it by that very rule."""
import recovery.lies
from plugin import rules

TRIALS = ("plugin-links", "plugin-pair", "plugin-servers", "plugin-chaos")


def two_messages_change_places(j, events):
    one, other = next(moves[:2] for (_, side), moves in j.moves.items() if side == "receive" and len(moves) > 1 and moves[0]["crc"] != moves[1]["crc"])
    one["number"], other["number"] = other["number"], one["number"]


def a_receive_overruns(j, events):
    j.of["got"][0]["guarded"] = False


def a_late_piece_lands(j, events):
    j.of["looked"][0]["intact"] = False


def a_sound_stream_fails(j, events):
    next(end for key, end in j.ended.items() if end["how"] == j.ended.get(j.other(key), {}).get("how") == "finished" and not j.struck(key, end["t"])).update(how="error", code=rules.REMOTE_ERROR)


def a_stream_never_ends(j, events):
    events.remove(next(end for end in j.ended.values() if end["pid"] not in j.killed))
    events[:] = [event for event in events if event["what"] != "stall"]


def plant(folders):
    lies = [(two_messages_change_places, "in its place"), (a_receive_overruns, "beyond its message"), (a_late_piece_lands, "given back"), (a_sound_stream_fails, "no stream fails"), (a_stream_never_ends, "within the deadline")]
    return recovery.lies.plant(folders, [(*lie, TRIALS) for lie in lies], rules.Judge)
