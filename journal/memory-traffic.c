// What memory allows for a server's passes. mem THREADS
#define _GNU_SOURCE
#include <immintrin.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <time.h>
#include <sys/uio.h>
#include <unistd.h>
#define B (64ul<<20)
static int pid,N, R=8, cores[64]; static pthread_barrier_t bar;
static char *in[32], *ring[32], *res[32];
static struct {_Alignas(128) atomic_long posted, _p[15], read;} c[32];
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e3+t.tv_nsec/1e6;}
static char*al(size_t n,int huge){char*p=mmap(0,n+(2<<20),3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);p=(char*)(((size_t)p+(2<<20)-1)&-(2ul<<20));if(huge)madvise(p,n,MADV_HUGEPAGE);memset(p,1,n);return p;}
static inline __attribute__((always_inline)) void cp(char*t,char*f,size_t n,int m){
 if(m==2){asm volatile("rep movsb":"+D"(t),"+S"(f),"+c"(n)::"memory");return;}
 for(size_t i=0;i<n;i+=64){ if(m==3)_mm_prefetch(f+i+2048,_MM_HINT_NTA);else if(m!=4)_mm_prefetch(f+i+4096,_MM_HINT_T1);if(m==1)__builtin_prefetch(t+i+1024,1,3);for(int k=0;k<64;k+=32){__m256i v=_mm256_loadu_si256((void*)(f+i+k));if(m==0||m==4)_mm256_stream_si256((void*)(t+i+k),v);else _mm256_store_si256((void*)(t+i+k),v);}} _mm_sfence();}
static void copy(char*t,char*f,size_t n,int m){switch(m){case 0:cp(t,f,n,0);break;case 1:cp(t,f,n,1);break;case 2:cp(t,f,n,2);break;case 3:cp(t,f,n,3);break;case 4:cp(t,f,n,4);}}
static void sum(char*t,char**f,size_t n,int pf){for(size_t i=0;i<n;i+=256){__m256i v[8]={0};for(int r=0;r<R;r++)for(int k=0;k<8;k++){if(k%2==0)_mm_prefetch(f[r]+i+k*32+pf,_MM_HINT_T0);v[k]=_mm256_add_epi16(v[k],_mm256_load_si256((void*)(f[r]+i+k*32)));}for(int k=0;k<8;k++)_mm256_stream_si256((void*)(t+i+k*32),v[k]);}}
static void rs(int me,size_t cell,int depth,int m,int pf){int h=me/R*R,l=me%R;long rounds=B/cell/R,s=0,d=0;
 while(d<rounds){long lr=1e9,lp=1e9;for(int r=0;r<R;r++){long a=c[h+r].read,b=c[h+r].posted;if(a<lr)lr=a;if(b<lp)lp=b;}
  if(s<rounds&&s<lr+depth){if(m>=0)for(int r=0;r<R;r++)if(r!=l)copy(ring[me]+((s%depth)*R+r)*cell,in[me]+(s*R+r)*cell,cell,m);c[me].posted=++s;}
  if(d<lp){char*f[8];for(int r=0;r<R;r++)f[r]=r==l||m<0?in[h+r]+(d*R+l)*cell:ring[h+r]+((d%depth)*R+l)*cell;if(m==-2)for(int r=0;r<R;r++)if(r!=l){struct iovec a={ring[me]+r*cell,cell},b={f[r],cell};if(process_vm_readv(pid,&a,1,&b,1,0)<0)abort();f[r]=a.iov_base;}sum(res[me]+d*cell,f,cell,pf);c[me].read=++d;}}}
#define T(name,body,...) {double best[3];for(int k=0;k<3;k++){c[me].posted=c[me].read=0;pthread_barrier_wait(&bar);double t=now();body;pthread_barrier_wait(&bar);best[k]=now()-t;}if(!me){printf(name,##__VA_ARGS__);printf("=%.0f,%.0f; ",best[1],best[2]);}}
static void*run(void*a){int me=(long)a;cpu_set_t s;CPU_ZERO(&s);CPU_SET(cores[me],&s);sched_setaffinity(0,sizeof s,&s);int huge=!!getenv("HUGE");
 in[me]=al(B,0);ring[me]=al(16<<20,huge);res[me]=al(B/R,huge);int h=me/R*R;
 for(int pf=512;pf<=1024;pf*=2)T("lent sum pf %d",rs(me,64<<10,4,-1,pf),pf);
 for(size_t cell=16;cell<=64;cell*=2)T("cma c%zu",rs(me,cell<<10,4,-2,512),cell);
 for(int m=0;m<1;m++)for(size_t cell=16;cell<=64;cell*=4)for(int d=2;d<=8;d*=4)T("m%d c%zu d%d",rs(me,cell<<10,d,m,512),m,cell,d);
 return 0;}
static atomic_long ball; static void pin(int k){cpu_set_t s;CPU_ZERO(&s);CPU_SET(k,&s);sched_setaffinity(0,sizeof s,&s);}
static void*pong(void*a){pin((long)a);for(long i=1;i<20000;i+=2){while(ball!=i);ball=i+1;}return 0;}
int main(int n,char**v){pid=getpid();N=atoi(v[1]);cpu_set_t s;sched_getaffinity(0,sizeof s,&s);int k=0;for(int i=0;i<64;i++)if(CPU_ISSET(i,&s))cores[k++]=i;
 pthread_barrier_init(&bar,0,N);pthread_t t[32];for(long i=0;i<N;i++)pthread_create(t+i,0,run,(void*)i);for(int i=0;i<N;i++)pthread_join(t[i],0);}
