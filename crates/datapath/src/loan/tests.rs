use std::any::Any;

use super::*;

fn contents(buffers: Box<dyn Buffers>) -> Vec<u8> {
    *(buffers as Box<dyn Any>).downcast().unwrap()
}

#[test]
fn a_claim_holds_nothing_up_and_a_reading_does() {
    let mut loan = Loan::new(Box::new(vec![1_u8, 2, 3]));
    let claim = loan.claim().clone();
    let reading = claim.read().unwrap();
    assert!(loan.recall().is_none() && claim.read().is_none());
    assert_eq!(reading.input_at(1..3, &mut [0; 2]), Some(&[2, 3][..]));
    drop(reading);
    assert_eq!(contents(loan.recall().unwrap()), [1, 2, 3]);
}

#[test]
fn nothing_is_written_before_the_commit_or_beside_a_reader() {
    let loan = Loan::new(Box::new(vec![0_u8]));
    let reading = loan.claim().read();
    assert!(loan.claim().write(1).is_none());
    loan.commit(vec![(0, vec![7].into())]);
    assert!(loan.claim().write(1).is_none() && loan.claim().read().is_none());
    drop(reading);
    assert!(loan.claim().write(1).is_some());
}

#[test]
fn threads_share_the_writing() {
    let mut loan = Loan::new(Box::new(vec![0_u8; 25_000]));
    loan.commit((0..250).map(|n| (100 * n, vec![n as u8; 100].into())).collect());
    std::thread::scope(|scope| {
        for _ in 0..4 {
            let claim = loan.claim();
            scope.spawn(|| std::iter::from_fn(|| claim.write(150)).for_each(Writing::copy));
        }
    });
    let output = contents(loan.recall().unwrap());
    assert!(output.iter().enumerate().all(|(at, &byte)| usize::from(byte) == at / 100));
}

#[test]
fn the_last_reader_drops_the_buffers_of_an_engine_that_has_gone() {
    struct Counted(#[expect(dead_code)] Arc<()>);
    impl Buffers for Counted {
        fn input(&self) -> &[u8] {
            &[]
        }
        fn output(&mut self) -> &mut [u8] {
            &mut []
        }
    }
    let count = Arc::new(());
    let loan = Loan::new(Box::new(Counted(count.clone())));
    let (_claim, reading) = (loan.claim().clone(), loan.claim().read());
    drop(loan);
    assert_eq!(Arc::strong_count(&count), 2);
    drop(reading);
    assert_eq!(Arc::strong_count(&count), 1);
}

/// Buffers that must hold only ones when they are dropped.
struct Ones(Vec<u8>);

impl Buffers for Ones {
    fn input(&self) -> &[u8] {
        &self.0
    }
    fn output(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl Drop for Ones {
    fn drop(&mut self) {
        assert!(self.0.iter().all(|&it| it == 1));
    }
}

#[test]
fn an_overwritten_input_is_restored_however_the_loan_ends() {
    let overwrite = |claim: &Claim, at: usize| {
        claim.overwrite(at << 20, &vec![2; 1 << 20], vec![1; 1 << 20].into())
    };
    for (is_recalled, is_read) in [(true, true), (false, true), (false, false)] {
        let mut loan = Loan::new(Box::new(Ones(vec![1; 4 << 20])));
        let claim = loan.claim().clone();
        assert!(loan.work_in_place() && !overwrite(&claim, 0));
        loan.allow_overwriting();
        assert!((0..3).all(|at| overwrite(&claim, at)) && loan.is_overwritten());
        let reading = claim.read().filter(|_| is_read);
        if is_recalled {
            assert!(loan.recall().is_none() && !overwrite(&claim, 3));
            drop(reading);
            assert_eq!([(); 3].map(|()| loan.recall().is_some()), [false, false, true]);
        }
        drop(loan);
        assert!(!overwrite(&claim, 3));
    }
}

#[test]
fn memory_that_outlasts_the_process_is_never_overwritten() {
    struct Lasting([u8; 1]);
    impl Buffers for Lasting {
        fn input(&self) -> &[u8] {
            &self.0
        }
        fn output(&mut self) -> &mut [u8] {
            &mut self.0
        }
        fn is_private(&self) -> bool {
            false
        }
    }
    let loan = Loan::new(Box::new(Lasting([1])));
    loan.allow_overwriting();
    assert!(!loan.work_in_place() && !loan.claim().overwrite(0, &[2], vec![1].into()));
}

fn overwritten_from_2_to_4() -> Loan {
    let loan = Loan::new(Box::new(Ones(vec![1; 6])));
    loan.allow_overwriting();
    assert!(loan.work_in_place() && loan.claim().overwrite(2, &[2; 2], vec![1; 2].into()));
    loan
}

#[test]
fn an_overwritten_place_is_neither_read_nor_overwritten_again() {
    let loan = overwritten_from_2_to_4();
    let reading = loan.claim().read().unwrap();
    let is_read = |bytes| reading.input_at(bytes, &mut []).is_some();
    assert_eq!([0..2, 1..3, 3..5, 4..6, 0..6].map(is_read), [true, false, false, true, false]);
    assert!(!loan.claim().overwrite(3, &[3; 2], vec![2, 1].into()));
}

#[test]
#[should_panic = "rolled back"]
fn a_result_that_was_rolled_back_does_not_commit() {
    let loan = overwritten_from_2_to_4();
    loan.roll_back();
    loan.commit(Pieces::new());
}
