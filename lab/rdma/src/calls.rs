//! Each kind of call, with inputs that every rank can work out, and the result that they must give.

use std::time::{Duration, Instant};

use graywire::{Communicator, Error, Member, Op};

/// Makes the call, and says whether its result is right.
type Make = fn(&mut Call<'_>) -> Result<bool, Error>;

/// The first decides whether the job stops. `CYCLE` in `jobs.sh` is their number.
pub const KINDS: [(&str, Make); 12] = [
    ("poll", poll),
    ("all-reduce", all_reduce),
    ("all-reduce-floats", all_reduce_floats),
    ("all-reduce-shared", all_reduce_shared),
    ("reduce", reduce),
    ("broadcast", broadcast),
    ("all-gather", all_gather),
    ("reduce-scatter", reduce_scatter),
    ("gather", gather),
    ("scatter", scatter),
    ("all-to-all", all_to_all),
    ("send-and-barrier", send_and_barrier),
];

pub struct Call<'a> {
    world: &'a Communicator,
    number: u64,
    elements: usize,
    wants_stop: bool,
    /// Whether the ranks have agreed to stop.
    pub is_last: bool,
    /// Without the making and checking of its buffers.
    pub took: Duration,
}

impl<'a> Call<'a> {
    pub fn new(world: &'a Communicator, number: u64, elements: usize, wants_stop: bool) -> Self {
        Self { world, number, elements, wants_stop, is_last: false, took: Duration::ZERO }
    }

    /// What member `from` has for member `to`. No other call has the same.
    fn part(&self, from: Member, to: Member) -> Vec<i32> {
        let seed = self.number << 32 | u64::from(from) << 16 | u64::from(to);
        let mut random = fastrand::Rng::with_seed(seed);
        (0..self.elements).map(|_| random.i32(..)).collect()
    }

    /// The sum of all members' parts for member `to`.
    fn sum(&self, to: Member) -> Vec<i32> {
        let add =
            |a: Vec<i32>, b: Vec<i32>| a.iter().zip(b).map(|(a, b)| a.wrapping_add(b)).collect();
        (0..self.world.size()).map(|from| self.part(from, to)).fold(self.zeros(1), add)
    }

    fn joined(&self, part: impl Fn(Member) -> Vec<i32>) -> Vec<i32> {
        (0..self.world.size()).flat_map(part).collect()
    }

    fn zeros(&self, parts: u32) -> Vec<i32> {
        vec![0; self.elements * parts as usize]
    }

    /// This member, and one that takes a turn as the root in each cycle of calls.
    fn own_and_root(&self) -> (Member, Member) {
        (self.world.rank(), (self.number / KINDS.len() as u64) as u32 % self.world.size())
    }

    fn timed(
        &mut self,
        make: impl FnOnce(&Communicator) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let began = Instant::now();
        let outcome = make(self.world);
        self.took = began.elapsed();
        outcome
    }
}

fn poll(call: &mut Call<'_>) -> Result<bool, Error> {
    let mut votes = [i32::from(call.wants_stop), 1];
    call.timed(|world| world.all_reduce(&mut votes, Op::Sum))?;
    call.is_last = votes[0] > 0;
    Ok(votes[1] == call.world.size() as i32)
}

fn all_reduce(call: &mut Call<'_>) -> Result<bool, Error> {
    let mut data = call.part(call.world.rank(), 0);
    call.timed(|world| world.all_reduce(&mut data, Op::Sum))?;
    Ok(data == call.sum(0))
}

/// The inputs span 47 bits, so an `f64` holds the true sum of up to 64 of them.
fn all_reduce_floats(call: &mut Call<'_>) -> Result<bool, Error> {
    let float = |bits: i32| (bits >> 8) as f32 * (1 << (bits as u8 % 24)) as f32;
    let mut data = Vec::from_iter(call.part(call.world.rank(), 0).into_iter().map(float));
    call.timed(|world| world.all_reduce(&mut data, Op::Sum))?;
    let mut sums = vec![0.0; data.len()];
    for from in 0..call.world.size() {
        let inputs = call.part(from, 0).into_iter().map(float);
        sums.iter_mut().zip(inputs).for_each(|(sum, input)| *sum += f64::from(input));
    }
    Ok(data.iter().zip(sums).all(|(&result, sum)| result == sum as f32))
}

fn all_reduce_shared(call: &mut Call<'_>) -> Result<bool, Error> {
    let mut data = call.world.allocate(call.elements);
    data.copy_from_slice(&call.part(call.world.rank(), 0));
    call.timed(|world| world.all_reduce_shared(&mut data, Op::Sum))?;
    Ok(data[..] == call.sum(0))
}

fn reduce(call: &mut Call<'_>) -> Result<bool, Error> {
    let (own, root) = call.own_and_root();
    let mut data = call.part(own, 0);
    call.timed(|world| world.reduce(&mut data, Op::Sum, root))?;
    Ok(data == if own == root { call.sum(0) } else { call.part(own, 0) })
}

fn broadcast(call: &mut Call<'_>) -> Result<bool, Error> {
    let (own, root) = call.own_and_root();
    let mut data = call.part(own, 0);
    call.timed(|world| world.broadcast(&mut data, root))?;
    Ok(data == call.part(root, 0))
}

fn all_gather(call: &mut Call<'_>) -> Result<bool, Error> {
    let (input, mut output) = (call.part(call.world.rank(), 0), call.zeros(call.world.size()));
    call.timed(|world| world.all_gather(&input, &mut output))?;
    Ok(output == call.joined(|from| call.part(from, 0)))
}

fn reduce_scatter(call: &mut Call<'_>) -> Result<bool, Error> {
    let own = call.world.rank();
    let (input, mut output) = (call.joined(|to| call.part(own, to)), call.zeros(1));
    call.timed(|world| world.reduce_scatter(&input, &mut output, Op::Sum))?;
    Ok(output == call.sum(own))
}

fn gather(call: &mut Call<'_>) -> Result<bool, Error> {
    let (own, root) = call.own_and_root();
    let input = call.part(own, root);
    let mut output = call.zeros(if own == root { call.world.size() } else { 0 });
    call.timed(|world| world.gather(&input, &mut output, root))?;
    Ok(own != root || output == call.joined(|from| call.part(from, root)))
}

fn scatter(call: &mut Call<'_>) -> Result<bool, Error> {
    let (own, root) = call.own_and_root();
    let input = if own == root { call.joined(|to| call.part(root, to)) } else { Vec::new() };
    let mut output = call.zeros(1);
    call.timed(|world| world.scatter(&input, &mut output, root))?;
    Ok(output == call.part(root, own))
}

fn all_to_all(call: &mut Call<'_>) -> Result<bool, Error> {
    let (own, size) = (call.world.rank(), call.world.size());
    let (input, mut output) = (call.joined(|to| call.part(own, to)), call.zeros(size));
    let counts = vec![call.elements; size as usize];
    call.timed(|world| world.all_to_all(&input, &counts, &mut output, &counts))?;
    Ok(output == call.joined(|from| call.part(from, own)))
}

/// The root sends to the member that is half of the job away. The barrier gives all one outcome.
fn send_and_barrier(call: &mut Call<'_>) -> Result<bool, Error> {
    let ((own, root), size) = (call.own_and_root(), call.world.size());
    let (to, tag) = ((root + size / 2) % size, call.number as u32);
    let (message, mut received) = (call.part(root, to), call.zeros(1));
    let mut passed = Ok(());
    call.timed(|world| {
        passed = match own {
            _ if own == root => world.send(&message, to, tag),
            _ if own == to => world.receive(&mut received, Some(root), tag).map(drop),
            _ => Ok(()),
        };
        world.barrier()
    })?;
    Ok(passed.is_ok() && (own != to || received == message))
}
