//! Makes the calls that `../rust.py` asks for. Whatever a call's end, its vector is copied back for the judge to see.

use std::any::Any;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::ffi::{CStr, CString, c_char};
use std::sync::Mutex;

use graywire::{Communicator, Element, Error, Op, Pending, bf16, f16};
use serde_json::{Value, json};

static COMMUNICATORS: Mutex<Vec<Communicator>> = Mutex::new(Vec::new());

thread_local! {
    static PENDING: RefCell<VecDeque<Box<dyn Any>>> = RefCell::default();
    static ANSWER: RefCell<CString> = RefCell::default();
}

/// Answers in JSON, which lasts until the thread's next question.
///
/// # Safety
/// `words` is a C string, and any address in it is of an array of that type and length.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ask(words: *const c_char) -> *const c_char {
    // SAFETY: as the caller promises.
    let words = unsafe { CStr::from_ptr(words) }.to_str().unwrap();
    let answer = answer(&Vec::from_iter(words.split(' '))).unwrap_or_else(describe);
    ANSWER.set(CString::new(answer.to_string()).unwrap());
    ANSWER.with_borrow(|it| it.as_ptr())
}

fn answer(words: &[&str]) -> Result<Value, Error> {
    let number = |at: usize| words[at].parse::<usize>().unwrap();
    if words[0] == "init" {
        return Communicator::from_env().map(keep);
    }
    let comm = COMMUNICATORS.lock().unwrap()[number(1)].clone();
    match words[0] {
        "calls" => comm.calls().map(Value::from),
        "recover" => comm.recover().map(Value::from),
        "resync" => comm.resync_at(number(2) as u64).map(Value::from),
        "acknowledge" => Ok(comm
            .acknowledge()?
            .iter()
            .map(|it| json!([it.place, it.step, it.committed]))
            .collect()),
        "subgroup" => {
            let members = Vec::from_iter((3..words.len()).map(|at| number(at) as u32));
            comm.subgroup(words[2], &members).map(keep)
        }
        how => {
            let floats = [reduce::<f64>, reduce::<f32>, reduce::<f16>, reduce::<bf16>];
            let integers =
                [reduce::<i64>, reduce::<i32>, reduce::<i16>, reduce::<i8>, reduce::<u8>];
            let ops = [Op::Sum, Op::Avg, Op::Product, Op::Min, Op::Max, Op::And, Op::Or, Op::Xor];
            let reduce = floats.iter().chain(&integers).nth(number(2)).unwrap();
            reduce(&comm, how, ops[number(3)], number(4), number(5)).map(Value::from)
        }
    }
}

fn keep(comm: Communicator) -> Value {
    let mut all = COMMUNICATORS.lock().unwrap();
    let facts = json!([all.len(), comm.rank(), comm.members(), comm.is_replacement()]);
    all.push(comm);
    facts
}

fn reduce<T: Element>(
    comm: &Communicator,
    how: &str,
    op: Op,
    address: usize,
    len: usize,
) -> Result<(), Error> {
    // SAFETY: as the caller of `ask` promises.
    let array = unsafe { std::slice::from_raw_parts_mut(address as *mut T, len) };
    match how {
        "borrowed" => comm.all_reduce(array, op),
        "shared" => {
            let mut shared = comm.allocate(len);
            shared.copy_from_slice(array);
            let outcome = comm.all_reduce_shared(&mut shared, op);
            array.copy_from_slice(&shared);
            outcome
        }
        "start" => {
            let call = comm.start_all_reduce(array.to_vec(), op);
            PENDING.with_borrow_mut(|it| it.push_back(Box::new(call)));
            Ok(())
        }
        _ => {
            let call = PENDING.with_borrow_mut(VecDeque::pop_front).unwrap();
            let (vector, outcome) = call.downcast::<Pending<T>>().unwrap().finish();
            array.copy_from_slice(&vector);
            outcome
        }
    }
}

/// The exception that Python's own binding would raise.
fn describe(error: Error) -> Value {
    let words = error.to_string();
    let (name, args) = match error {
        Error::Failed { step, committed, cause } => {
            let who = cause.culprit();
            (
                "StepFailed",
                json!([words, step, committed, who.map(|it| it.rank), who.map(|it| it.server)]),
            )
        }
        Error::Fenced { step } => ("Fenced", json!([words, step])),
        Error::TimedOut(_) | Error::NotJoined(_) => ("TimedOut", json!([words])),
        Error::ResyncNeeded => ("ResyncNeeded", json!([words])),
        Error::Superseded => ("Superseded", json!([words])),
        _ => ("GraywireError", json!([words])),
    };
    json!({ "error": name, "args": args })
}
